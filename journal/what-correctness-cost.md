# What correctness cost

After 068da50 a wide review found ways to lose data, give wrong answers, leak private files and hang. Wherever a fix had to choose, it chose to
hash again, to copy, to refuse or to wait. This entry has the measured price. Nothing was tuned to win it back.

Each row is three runs of each build, in turn, on an idle virtual machine of 32 AMD EPYC cores. The times are the slowest machine's, in seconds.

| Work | 068da50 | 2a69c4e |
|---|---|---|
| 24 nodes take a cold release of 400 MB over links with little to spare | 40.8, 40.9, 40.8 | 41.4, 41.3, 41.3 |
| 23 nodes take 400 MB from one holder | 27.6, 26.1, 26.3 | 26.6, 26.5, 27.1 |
| A small release behind three large ones | 8.3, 8.9, 8.8 | 8.5, 8.7, 8.9 |
| A late machine takes 4 GiB from three holders on loopback, to tmpfs | 1.11, 1.08, 1.02 | 2.08, 2.19, 1.96 |
| Root takes 4 GiB from one holder, to ext4 | 3.52, 1.45, 1.50 | 2.70, 2.71, 2.71 |
| Root takes the same again, into another folder | 0.18, 0.18, 0.18 | 4.94, 3.17, 2.88 |

The first three ran once more on each build at 3c5d55f6, after many further fixes: 40.8 and 41.3, 26.4 and 26.8, 8.7 and 8.9. The small release then missed
its limit by under a tenth of a second on one machine.

The rows of [the benchmarks](past-benchmarks.md) ran once on each build, on fresh seeds. Their data is on tmpfs, where a pull hashes
its large files once more at its end. These are the worst wait over its floor:

| Row | 068da50 | a7509c6 |
|---|---|---|
| `cold-60` | 1.014 | 1.117 |
| `cold-60-freeze-fetchers` | 1.043 | 1.148 |
| `cold-60-random-faults` | 1.054 | 1.169 |
| `fleet-900` | 1.021 | 1.103 |
| `line-rate-far-hub` | 1.025 | 1.386 |
| `pool-5-sites` | 0.212 | 0.229 |
| `warm-200` | 1.212 | 1.286 |
| `slow-nodes` | 1.045 | 1.272 |
| `site-1000` | 1.149 | 1.355 |
| `site-1000-faults` | 1.166 | 1.366 |
| `busy-week` | 3.824 (61 s) | 1.823 (76 s) |

**Where a link is the limit**, the cost comes after the last piece: under a second in the first table, and 1 to 9 s more in most rows of the second, so that
most now miss their targets. The origin's bytes are the same as before, to within half a percent.

**Where the machine is the limit**, a pull takes about twice as long, since every file is read back from the disk and hashed before it is delivered.
The late machine used 7.8 s of CPU for each GiB in place of 4.3, and up to 92 MiB of memory in place of 62.

**Disk.** Root's first pull still takes the release's size once. Without reflinks its second now takes that much again, where it took nothing.
So does each pull or hold of a pinned release, and a hold beside a pull. XFS and Btrfs share the blocks in all these cases.

**Waiting.** The largest cost is not in the table. A site that loses half of its machines at once, or whose only holder of a release is paused, now
waits for them or for `kettle give-up`. It used to go on, at the risk of a stampede or of a wrong tag. [The changelog](../CHANGELOG.md) lists each new wait, and each
changed format and default.
