# Huge pages on tmpfs

8 January 2027

## The problem

With the [hashes](midstates.md) and [frames](sealed-frames.md) cheap, the kernel's work on tmpfs was 44% of a late machine's profile: 28% to write and 16% to read
back. Little of that was copying. It was the bookkeeping of 262,144 pages a GiB, much of it under locks that all cores share. The same work, under the inode's lock, held one file to 2 GB/s.

Tmpfs gives huge pages only if it was mounted so, which `/dev/shm` seldom is. But since Linux 6.1, `MADV_COLLAPSE` makes them in any file, and fills holes as it goes.
We had [tried that](page-cache-or-direct.md#huge-pages) and dropped it, because writes cost 0.9 to 2.9 CPU seconds a GiB. The likely cause is under "Where they lose".

Eight bare threads and 2 GiB, on a busy Zen 5, in CPU seconds a GiB:

| | Collapse | Write | First read | Delete | Writes into one file |
|---|---|---|---|---|---|
| Ordinary pages | | 0.53 to 0.58 | 0.38 to 0.49 | 0.18 | 2.4 GB/s |
| Huge, 2 MiB a call | 0.19 to 0.24 | 0.13 | 0.11 | 0.01 | 20 GB/s |
| Huge, 16 MiB a call | 0.16 | 0.12 | 0.10 | 0.01 | 20 GB/s |

## The options

The first write to a *run* of the file collapses that run. Each call first waits for a worker on every other core: 3 to 4 ms in the median on a busy machine, and
once 247. While it lasts, the run also counts as the process's resident memory. So calls must be few, and not too large.

A late machine pulls 4 GiB in 16 shards, with both ends on 16 busy Zen 5 cores. CPU is the receiver's. Compare only within a group.

| | Seconds | CPU s/GiB | Share in huge pages |
|---|---|---|---|
| Ordinary pages | 1.09 to 1.32 | 2.11 to 2.23 | |
| 16 MiB, four at once; who gets no turn writes on, and a later writer collapses | 1.17 to 1.20 | 1.88 to 2.22 | 55% |
| The same, but all wait | 1.11 to 1.17 | 1.48 to 1.65 | 100% |
| *Later, with a load of over 100* | | | |
| Ordinary pages | 1.08 to 1.33 | 2.44 to 2.59 | |
| 16 MiB, mapped for each call (52b27a97) | 0.96 to 1.13 | 1.45 to 1.63 | 100% |
| The file mapped once, 64 MiB at a time: runs of 4 MiB | 1.32 to 2.91 | 1.62 to 1.83 | 100% |
| **Runs of 8 MiB** (db7a7500) | 0.96 to 1.06 | 1.58 to 1.65 | 100% |
| Runs of 16 MiB | 0.97 to 1.03 | 1.55 to 1.60 | 100% |

On an idle Zen 3, mapping for each call made the pull *slower*, 1.82 s against 1.74 for 8 GiB, and twelve calls at once were no faster than four. I had blamed the wait for the other cores. The likelier
cause is that a collapse holds the process's `mmap` lock for reading, so that each new mapping waited for all of them. Mapped once:

| Idle Zen 3, 32 cores | Seconds | Receiver's CPU s/GiB | Peak, MiB |
|---|---|---|---|
| 8 GiB in 16 shards, ordinary pages | 1.59, 1.59 | 2.70, 2.80 | 128 |
| Huge pages | 1.52, 1.50, 1.44 | 2.29 to 2.37 | 167 |
| One file of 4 GiB, huge pages | 1.19, 1.04 | 2.38, 2.10 | 140 |

One file now levels at 5 GB/s there, probably still at the inode's lock. Letting two or three writers into the kernel cost 0.3 more CPU and gained nothing.

## Where they lose

**On a virtual machine that gives free memory back to its host.** Ours returns whole free huge pages after two seconds, and keeps the fragments. So ordinary pages
were ready to use, and each huge one had to be faulted in by the host, at 2.4 CPU seconds a GiB. The tables above avoid that, by touching memory just before each pull. A kernel
that has to compact its memory first should behave alike. Ten machines take a cold 1.25 GiB at 2 Gbit/s, after a pause:

| | CPU s/GiB | Worst wait over floor |
|---|---|---|
| Ordinary pages | 4.27, 4.38, 4.46, 4.74 | 1.16, 1.12, 1.18, 1.07 |
| Always huge | 6.08, 6.04, 5.81 | 1.77, 1.14, 1.13 |
| **Huge while they pay** (2d51491a) | 4.66, 4.42 | 1.20, 1.21 |

The daemon sets the CPU time of each call against the 6 ms that a run saves, and while it is in debt it makes only a few, to measure. Those last waits worried me. With five machines, in turn and on touched memory, they were
1.11 and 1.16 against 1.14 and 1.15, for 3.3 CPU seconds against 4.0. The busy host hides any smaller difference.

**On a very busy machine**, eight calls at a time may be slower than the link. A writer now waits 6 ms for its turn, and then takes ordinary pages. For 3 GiB on eight cores, while the load fell from
about 100 to 36: waiting took 1.64 to 1.72 s and later 0.95 to 1.26, giving up 0.92 to 1.05 and 0.86 to 1.14, and ordinary pages 1.24 to 1.59. The load explains some of that.

## What they broke

- A collapsed run has no holes, and recovery took "no holes" to mean that a pinned download had been whole. It now also looks for an unclaimed piece of zeros.
- A run takes its room before it is written, so the store asks the file how much it has taken. Stores with under 1 GiB free use no huge pages.
- My first version of that last rule made the mapping and forgot it, so on a small tmpfs an evicted file freed nothing. The tests of full disks caught it.
