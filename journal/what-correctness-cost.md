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

## From 0.2.0 to 0.3.0

The same question for the round of fixes after dca18298. Each row is three runs of each build, in turn, after one that is not counted, on an idle virtual machine of 32 AMD EPYC cores. Times are in seconds, and the worst is bold.
The first two are `kettle-lab run` of `cold-60` and `line-rate`, and the next two `kettle-lab speed` on tmpfs. The last two pull 16 shards from `kettle-lab hub` to ext4, with no daemon.

| Work | dca18298 | 28fe3820 |
|---|---|---|
| 60 nodes take a cold release of 512 MiB at 25 MiB/s | 20.93, **20.95**, 20.95 | 20.96, 20.95, **20.99** |
| 10 nodes take 4 GiB at 2 Gbit/s | 17.69, **17.71**, 17.69 | 17.71, **17.74**, 17.71 |
| A late machine takes 4 GiB from three holders | 0.85, 0.89, **0.93** | 0.88, **0.98**, 0.92 |
| A publish of 4 GiB in a site of two | 1.56, 1.56, **1.61** | 1.52, **1.66**, 1.65 |
| A first pull of 4 GiB | 2.17, 2.39, **2.47** | **2.40**, 2.35, 2.33 |
| The same pull again, into the same folder | 0.08, **0.10**, 0.10 | 1.10, 1.13, **1.18** |

Both cold rows took 1.000 copies in every run. Only the repeated pull has changed by more than the runs differ, since it now reads its files from the disk.
These rows leave out what costs more: a URL with no digest is 15 to 20% slower at 40 ms, and a prefetched version that replaces another is copied.

The larger cost is again in waiting. Each of these now needs an operator:

- A new site with a namespace publishes only after `kettle init`.
- After a stop of the whole site, names and orders wait for lasting machines that were neither drained nor given up. So do changes while only one lasting machine runs.
- `pin`, `unpin` and `rm` for many machines exit 5 while one of them is away. So does an unknown identifier, even after a drain, and the list of orders while a site's only seed is away.
- A publish waits while writes hang on every machine of the other racks.
- The drain of a site's last machine waits for a lasting machine of another site, or a restart without `remote`.
- A daemon does not start while it cannot read `store/format`.

The data folder has format 4, and the protocol is still version 4, with new optional fields and kinds. [The changelog](../CHANGELOG.md#030) has the steps.
