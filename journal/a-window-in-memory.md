# A window in memory

10 January 2027

**The problem.** A job got nothing until every byte was on its disk and had been read back, and a model that was larger than the store exited 6. Through the endpoint, a rank that wanted a quarter of a
file by columns made 34,772 requests, and moved 2.4 times the file.

## The choices

| Question | Chosen | Against the others |
|---|---|---|
| What moves | Whole pieces, on the range links. Headers come as blocks. | Blocks need the holder to hash each piece again, and column slices touch nearly every block anyway. Wanting single pieces in the swarm would teach room, eviction and reports about parts of files. |
| How a whole read checks the origin's digest | The holder sends the state of SHA-256 before each piece. Each piece must lead from its own state to the next. | Hashing in order takes one core at 1.7 GB/s, and starts again after a restart of the daemon. The links are checked in any order, in the pass that checks the piece. |
| Digests that are no SHA-256, such as git's and Xet's | A second reader hashes the file in order, through the same window. | Sending those through the store would shut out machines with no disk. |
| Who talks to the daemon | A hidden command, which Python starts | Python would need its own copy of tokens, settings, a job's commit, the embedded node and reconnection. |
| How ranks share a copy | No piece is fetched while a rank that wants it is out of reach | Evicting by next use gives the fastest rank no reason to wait, so it runs away and everything comes twice. Pinning for slow readers lets one stopped process stall all. |
| What the window is made of | The transport's own counted buffers | An arena of its own costs a copy. |
| A cold file | An ordinary delivery, whose file stays until the reader closes it | It already passes a release through a small store, and keeps the origin bound. |

The endpoint reads through the same handle, which replaced `Lend`, `LendUnread`, `LendRemote`, `Doubt` and the endpoint's own repair loop. It still chooses between the store and the holders itself, since only it
can guess whether a client will want the whole file. `Fetch` and `Deliver` stay, since they hand over files and not bytes.

## Wrong guesses

- **I let the window fill.** With 2 GiB, a first load of 4 GB took 5.9 to 7.8 s on a busy virtual machine, and a second 2.3 to 2.4. Pages that the host had taken back cost more than the transfer. A machine that
  streams alone now reuses its buffers: it fetches 128 MiB ahead, and what it keeps behind grows by 128 MiB a second. The price is that a rank which starts a second late on a fast link fetches that second again.
- **Torch's `copy_` seemed free.** Its threads spin for 0.2 s after any copy, even a small one, so the program took as much CPU as the holder. `load_into` now calls `memmove` on four threads that sleep.
- **A holder stayed on one core**, as far as its governor knew: range links never turn the node's loop, which is where cores are added. Each request now does.
- **Whoever first writes to a shared page pays for it.** A program that kept its tensors would have filled the daemon's memory limit, so the program allocates the pages first. A caller that skips this can still
  charge the daemon for what it reads. Only a second copy, out of memory that the daemon owns, would prevent that.

## Bytes and capped links

Separate network namespaces, on a busy machine, with `--memory 64MiB`. The worst of three runs, each with new data and every tensor compared.

| | Result | Floor |
|---|---|---|
| 384 MiB from a peer at 32 MiB/s | 12.12 s, the first tensor after 0.16 | 12.0 s |
| Eight ranks, each with an eighth of every matrix by rows or columns | 1.010 copies on the link | 1 |
| An eighth of the layers, in runs of 8 MiB | 1.041 of the bytes wanted | 1 |
| Cold: 192 MiB in 12 shards from a hub at 16 MiB/s | 12.12 s and 1.000 copies, the first tensor after 3.2 s | 12.0 s, and 1.0 for a shard |

With the daemon killed about 1,000 times and stopped about 140 times during loads (`STREAM_KILLS=1150`), no tensor was wrong or missing. distilgpt2 and all-MiniLM-L6-v2 gave the same output by stream as from files.

## Speed on loopback

`tests/streams/speed.py --runs 3 stream pull runai`: 4.01 GB in the shapes of Llama 8B, copied into parameters that exist already. The source and the reader share 14 virtual cores of a Zen 5, and other work
was running on that machine. Each run has a new daemon.

| | Seconds | CPU s/GiB: source | Daemon | Program |
|---|---|---|---|---|
| **Stream** | 1.40, 1.52, 1.38 | 1.3 | 1.9 | 0.3 |
| `pull` to ext4, then `load_file` | 3.66, 2.71, 2.67 | 1.2 | 2.3 to 3.1 | 0.4 |
| Run:ai Model Streamer 0.19, from versitygw on tmpfs, with no TLS and no check | 2.19, 1.38, 1.39 | 0.9 | | 2.4 to 3.7 |

A second set gave 1.41, 1.51 and 1.48 s; 3.46, 2.77 and 3.14; and 1.45, 1.66 and 1.64. No idle machine and no GPU was timed.

So a stream takes 0.38 to 0.56 of a pull and a load, and not the 0.35 that was the aim. It is about level with Run:ai's. It reaches 2.9 GB/s, and not 10.

**The cores are the limit.** The stream's 13 CPU seconds need 0.93 s on 14 cores. A profile of an earlier run, with the sibling threads of those cores busy:

| CPU s/GiB | Holder | Reader's daemon | On an idle core |
|---|---|---|---|
| System calls: the file and the socket | 0.72 | 0.66 | |
| AES-GCM | 0.37 | 0.42 | |
| Piece hash and digest link, in one pass | | 0.61 | [0.30](midstates.md) |
| The copy to the program | | 0.17 | |
| All else | 0.11 | 0.35 | |

At 3.5 CPU seconds a GiB, 10 GB/s needs 33 such cores for both ends, and 20 GB/s needs 41 on the reader alone. What would bring that down, none of it tried:

- the holder could encrypt straight from a mapping of the file, which saves one of its two kernel copies;
- the standard library's AES-GCM works on 128 bits at a time, where this processor can do 512;
- `load_into` could skip its copy if the parameters lived in the shared memory, or took it by DMA to a GPU.
