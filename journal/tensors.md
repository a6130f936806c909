# From a trainer's memory into a worker's

## The problem

A trainer stopped for `save_file`, and then for the whole publish unless it wrote its own threads. A worker needed glue that could load half a step. The target was a pause of 0.15 of `save_file`.

## What it gained

`tests/loop/tensors.py`, with 1 GiB of BF16 and 2% changed in each step. Three daemons, the trainer and the worker shared 14 cores, with their stores on tmpfs. Each cell has the median of four steps, for three runs in turn.
The machine's other cores were heavily loaded, so the runs differ much, and only the ratios mean anything. All rows use the same daemon, and every step's bits were compared.

| Seconds from the end of the step | The trainer goes on | Published | In the worker's tensors |
|---|---|---|---|
| `save_file`, `publish`, `watch`, `load_file` | 0.94, 0.76, 0.89, if it publishes on a thread | 4.14, 1.81, 2.74 | 4.99, 2.06, 3.16 |
| `publish_tensors`, `updates` | **0.103, 0.043, 0.052** | 3.79, 1.13, 1.88 | 4.14, 1.32, 2.17 |
| A gloo broadcast, which keeps and checks nothing | 1.28, 0.61, 0.72 | | 1.28, 0.61, 0.72 |

The pause is 0.11 of `save_file` in the worst run, and 0.06 in the others. That is up to 25 GB/s, which is one copy in memory. The first call took 0.2 to 0.3 s, since its pages were new.

The whole way is 0.64 to 0.83 of what it was, and still two to three times gloo's. In the best run, 0.04 s is the snapshot, 1.1 s the publish, and 0.2 s the worker's check and copy. So what is left is in the daemons,
where the step is hashed and written into three stores. The Python side can gain at most a fifth.

One run on an H200, with 2 GiB in CUDA tensors, gave the right bits both ways, as did the whole loop with 1 GiB:

| | Seconds |
|---|---|
| `save_file`, to the machine's disk | 1.9 to 3.7 |
| The snapshot, into new memory; into used memory | 1.48; **0.145** |
| The same after `cudaHostRegister`, which took 0.1 s once | 0.040 |
| `apply` | 0.24 |

Registering would cut the pause by another 3.6 times. It is not built: the target is met without it, it must be undone before each snapshot is freed, and no test without a GPU would cover that.

## The snapshot

**Private, and not sealed.** A memfd that is sealed against writes can never be filled again, and new memory is five to ten times slower. So the memory is reused, and the library promises that nothing writes to it
during a publish. The command passes that on, and the daemon skips its second read of the original. A snapshot is reused only after a success, since after a failure the daemon may still be reading. A forked child shares the memory, so it starts with no spares.

**The library copies on its own threads.** `torchrun` sets `OMP_NUM_THREADS=1`, and numpy has no threads, so either library's own copy would use one core.

**Shards are 128 MiB**, since a file's SHA-256 takes one core. The layout depends only on names, types and shapes, and a test pins one identifier.

**Ranks.** No rank that has only its own tensors can write the index, and transformers needs that. Exchanging names would need a channel between ranks. With `divide`, every rank knows all names, so each works out the same layout and fills every
Nth shard. The identifier then does not depend on the number of ranks. The price is a gather of each DTensor on every rank.

## Errors that nobody waits for

A thread that is no daemon makes Python finish the steps at exit. But Python ignores what an exit handler raises, so a failed last step would still exit 0. `os._exit` in the handler would skip the program's other handlers,
such as a logger's. So the handler registers `_exit(code)` with the C library, whose handlers run last.

The command ends with its trainer. We first meant to let it finish, since the memory outlives the trainer. But a dead run's step could then become the latest after the steps of the next run.

## Updates

`updates` is `watch` and a copy from the held folder, and not a stream. A stream can fail after half the tensors have changed, and it gets no deltas. A held folder is whole and verified before the first write.
Patching only the changed weights was no faster than a full copy in the prototype (0.11 s against 0.08, at 2.6%), and would have kept a weight that the worker had spoiled.

## Wrong guesses

- **That ties are two names for one torch tensor.** A test that passed numpy views of a tied model, and overlapping slices, got a success with one tensor holding the other's bits. Ties are now found by address and
  checked first. Other overlaps may be harmless, like the columns of a fused matrix, so those are compared after the copy.
- **That starting a command on a thread is harmless.** A trainer forks its data loaders right after a step. A child that is forked while the command's pipes are being set up keeps them open, and the step then ends only with that child. A lock now delays the fork.
