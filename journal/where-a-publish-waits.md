# Where a publish waits

2027-01-08

`publish` took 4.3 to 9.8 times the slower of a copy and a hash, against a target of 2.5. I sampled both daemons' CPU time and I/O every 0.15 s.
These are single runs of 2 GiB at 9d35e39, on eight threads of a busy machine, with both stores on one disk. Cells are seconds, and the stages are approximate.

| | Copy, hash and compare | The publisher's read-back | Transfer | The keeper's sync and read-back | In all | Yardstick |
|---|---|---|---|---|---|---|
| tmpfs, 16 shards | 0.5 | 0.1 | 0.7 | 0.1 | 1.54 | 0.36 |
| tmpfs, one file | 1.7 | 0.2 | 1.4 | 0.3 | 3.67 | 1.71 |
| ext4, 16 shards | 0.9 | 0.6 | 0.6 | 0.7 | 2.86 | 1.01 |
| ext4, one file | 1.6 | 1.0 | 1.1 | 1.3 | 5.14 | 2.24 |
| XFS, 16 shards | 1.2 | 0.7 | 0.9 | 1.4 | 4.37 | 1.21 |

One disk must write twice and read twice. Ours writes 2.3 GB/s, reads 3.3, and does not do both at once, so its floor is about 3.4 copies.
On tmpfs the cores are the limit. The plain SHA-256 is only 31% of an addition's CPU time there; the leaves are 14%, the tags 6%, and the kernel's
copying 22%. So 1.5 is out of reach wherever the shards outnumber the cores.

## What was changed

**The publisher serves while it reads back.** Its own check opened each file, and that read all of it before a peer got a piece. Three
runs in turn, with the publisher on ext4 and the keeper on tmpfs, under a load of about 200:

| | Before | After |
|---|---|---|
| 16 shards | 6.8, 4.7, 4.5 | 6.5, 5.0, 5.7 |
| One file | 8.0, 6.3, 7.4 | 7.6, 6.5, 6.1 |

That is no measurable gain. Pieces do flow during the read-back, but at a fraction of the usual rate, probably because the sender meets stripes that have just been
evicted. It should matter for a release whose read-back takes minutes, which I could not measure. A read-back by direct I/O would leave the cache alone,
but some mounts answer that from the cache without saying so. It was not built.

**The git key** of a file of up to 64 MiB took a pass of its own. In the copy's pass, adding one such file takes 0.11 to 0.14 s, against 0.19 to 0.21.

## The 10 s on XFS

It was no regression. For 4 GiB on 32 cores, ff1f8da9 took 4.6 s and 9d35e39 took 4.5. With a loop device that goes through the page cache, ff1f8da9 took 5.0 s, and 9d35e39 took
6.5 and then 11.0. The slow run also used two thirds more CPU time for the same work, and the virtual machine's host was contended.

## Reflinks are read twice

On XFS, `path` takes 2.3 times one read, since the node reads its own file and then the reflink. Leaving out the second read would leave the job's cache cold, so the job
would do it instead. Checking only the reflink would cure that, but the node would have to hand out a file before its check. It was not built.
