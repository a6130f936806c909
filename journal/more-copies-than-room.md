# More copies than there is room for

4 January 2027

A thousand copies of 2 GB fit neither the test machine's memory nor its disk. The lab needs storage that keeps equal
blocks once, under nodes that run unchanged, and that cannot hide a wrong block. We built two.

## XFS, shared from outside

The first (last in commit `00d427e`) was one XFS volume on a loop device. Workers looked for each fully written 4 MiB and
shared it with `FIDEDUPERANGE`, which has the kernel compare the bytes.

With 1,000 nodes writing 1 GiB/s in all, 12 workers filled a volume of 20 GiB in half a minute. We guessed that they were
too few, and 128 filled it as fast. Their stacks showed the kernel reading each block back a page at a time, with both files
locked. Flushing and reading ahead cured that, and the volume still filled. We added a brake, which froze all nodes while it
was over half full. We blamed other load, wrongly: an idle machine with 64 GiB failed too, at 2,200 KiB/s. What worked was
500 MB at 400 KiB/s. The 2 GB run failed four times.

The next guesses were XFS's speculative preallocation and its metadata. So we ran 100 nodes on a tenth of the volume, and
sorted every file's extents as the run went. This is the last sample of a run with ten times the origin's rate:

| Of 4,554 MiB in use | MiB |
|---|---:|
| In blocks of 4 MiB that were only partly written | 3,879 |
| In whole blocks, waiting for a worker | 28 |
| Extents allocated and not yet written, which are part of the above | 42 |

XFS was innocent, and the workers had nothing to do. **The room went to blocks that could not be shared yet.** Every node has
many pieces in flight, and a piece of this file is 2 MiB, not 4 as we had written, so it also waits for its neighbour. That
was not all of it: a file of 2.2 GB, whose pieces are 4 MiB, still held up to 2,480 MiB so, against 2,998. At the real
rate, 100 nodes held 3.0 GiB for twelve seconds, which for 1,000 is 30, of volumes of 32 and 64. And the
brake froze the only processes that could finish those blocks: while it was on, they grew. None of these four small runs
reached `ENOSPC` in its two or three minutes, so the last step to it is inferred.

## FUSE, shared in the write

The second (`b94d080`) is a filesystem in memory that shares each 64 KiB within the write that finishes it. A piece in flight
holds one block, and there is no backlog, so there is no brake. On a busy machine 40 nodes wrote 75 GiB through it in 46 s.
It costs the lab a kernel filesystem under the nodes, and with it reflinks. Its server is a process of its own, because a
lab that was killed while reading its own volume would never end.

It never filled, but three runs of 1,000 nodes had to be stopped:

1. At 1 MiB/s the machine neared its 32,768 threads after 12 minutes. We blamed a test of ours that ran beside it.
2. At 640 KiB/s, with a larger share of the processors, it did so after 9. The volume bypassed the page cache, so each read for a
   neighbour blocked, and Go gives each blocked call a thread and keeps it. Daemons had 15 each after five minutes, and rising.
3. We capped each node's link at 1.5 MiB/s, to smooth the bursts. The swarm then ran at a quarter of the origin's rate. That is
   a [weakness of Kettle's](../docs/reference/limits.md), and no help to the lab.

What worked (`9cd866a`) was to leave each write in the page cache for 30 s, where neighbours' reads find it. Daemons ended with
11 threads each. A file that is opened only for reading bypasses the cache, so the lab's check reads what is stored.

The fourth run [finished](past-benchmarks.md#large-files): 1.8 TiB in a process of 4.2 GiB, which took 1.7 s of CPU for each
GiB, with the reading back. We had expected 30 GiB of page cache and saw 70, all of it clean. To spare the machine's other users we
evicted some by hand, from the twenty-first minute on. A bound in bytes would be better than one in seconds.

A 140 GB file first failed for another reason: Kettle refuses a release that its disk has no room for. So the volume claims
far more free space than it has.
