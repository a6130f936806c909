# Finding the base of a delta

2027-01-05

## The problem

Most checkpoints are successors of one that the fleet has, but nothing says of which: a fine-tune has another name, and
its shards may be cut differently. No block survives a step of training, so looking for equal blocks finds nothing.

## Options

- **Follow the catalog**, from a commit to the earlier ones of its repository. That misses every fine-tune.
- **The receiver searches.** It lacks the new file, so it would need the header and samples first: round trips for each file.
- **The sender searches** among the files that the receiver lists. It has the new bytes, so it can measure and need not guess.
  The list is 9 bytes a file, once for each link, and goes out with the first request.

I built only the last. Tensors are matched by name and type, and 4 KiB of each candidate decides. Each block names its own base, with a
checksum of the bytes, so the receiver keeps no state and a bad base is told apart from a lying peer.

| Successor (synthetic, 8 MiB) | Share of its size |
|---|---|
| One step | 0.010 |
| The same with a longer header; in other shards | 0.010; 0.010 |
| A run of reinforcement learning | 0.081 |
| Attention matrices alone | 0.063 |
| Fine-tune | 0.407 |
| Heavy training | 0.499 |
| Another model with the same names | 0.666 |

With real daemons, 128 MiB and two links of 4 MiB/s, raw pieces need 16 s. A step took 2.2 s, one with a longer header 3.7, one in other
shards 2.9, and a fine-tune 11.9, in one run of `scenarios/next-checkpoint.toml`. [Real checkpoints](standing-orders.md#deltas-after-real-training) came later.

## Who sends to whom

Only some machines at each end have the base. A member says that it may have one if it stores a file of nearly the same
size, and returns say whether a delta came. The coordinator prefers those members and their suppliers.

A trace of a 160 MB step showed that bytes were no longer the cost. It took 3.3 s, of which the link needed 0.4. Suppliers were drawn at
random for each lease, and each new pair spent 410 ms on a lease that takes 82 on an open connection. And imports that race the origin were one
piece each, because their length followed the bytes still lacking, which by then were none. With both mended it took 2.6 s.
My first cure kept each member to its first supplier, and a test showed that it then never found the one with the base. So a member
tries three before it settles.

## Private bases

A delta's size is an oracle for how close a guess is, so a private file is a base only within its own repository. I first
allowed it if the reader's repository was *among* the file's owners. But anyone becomes an owner by listing a digest in a private
repository of their own, so it must be the only one. A bucket is an owner too, but grants access by object, so its private
objects are never bases. The price is that the first fine-tune of a gated model crosses at 0.67.

## Inside a site

Sixteen machines, one of which has the successors. Longest waits in seconds, one run each, without and with deltas:

| Links, size | Have the base | Step | Fine-tune | Random bytes afterwards |
|---|---|---|---|---|
| 16 MiB/s, 80 MiB | all | 5.9 → 0.46 | 5.8 → 2.7 | 5.5 → 5.4 |
| 16 MiB/s, 80 MiB | half | 5.5 → 5.2 | 5.7 → 3.3 | 5.6 → 5.9 |
| 64 MiB/s, 128 MiB | all | 2.2 → 0.47 | 2.3 → 1.8 | 2.2 → 2.2 |
| 250 MiB/s, 256 MiB | all | 1.2 → 0.81 | 1.1 → 1.1 | 1.1 → 1.1 |

(In the second row, everyone has the step by the time of the fine-tune.) They win, so they stay. Two things went wrong first.

- Random bytes that followed took 6.1 s. A node's estimate of its link counts decoded bytes, which suits deltas and is far too
  high afterwards. Such an estimate is now forgotten after a second of rest, so the next release starts as a first one does.
- At 250 MiB/s the fine-tune took 1.3 s. Eight uploads share one uplink, and each took the whole wait for its own, so they spent
  several cores to save one link's time. They now divide it. The first two rows are from before that change; after it,
  on a busier machine, the first row was 1.5, 3.7 and 5.7.

The guess from sizes misses shards that were cut differently. Those still cross between sites as deltas, but travel raw inside one.
