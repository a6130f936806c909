# Watching the original

2027-01-10

A trainer's daemon read each byte of a step five times or more. Counted from `/proc/PID/io`, four of those came before the first byte was sent:
the original, to copy and hash it; the copy, to check it; the original again, to see that it had not changed; and the copy again, from the disk.
`add` had the first three.

## The original's second read

Times cannot show that a file is unchanged, since a write through a mapping need not move them. But every write needs a descriptor or mapping that is open for writing, and the kernel counts those.

| Option | Why, or why not |
|---|---|
| Hold a read lease throughout | A writer's `open` then waits, for up to 45 s if the command is suspended, and one with `O_NONBLOCK` fails. The trainer would pay for Kettle's check. |
| The daemon takes the lease | Only the owner and root may. A packaged daemon is neither, so it would gain only in benchmarks. |
| **The command watches with inotify, and takes a lease for a moment at the end** | A writer that is still there makes the lease fail. One that has gone has left `IN_CLOSE_WRITE`, which the kernel sends before it drops the count. A truncation by name leaves `IN_MODIFY`. |

The daemon asks the command which files are untouched, and compares the rest as before. A command that lies deceives only itself. The command vouches only for files of 4 MiB or more on tmpfs, ext4, XFS and Btrfs.
Below an overlay, or on a network, there are writers that this kernel does not count. Nor does it count the first descriptor of a memfd, which I noticed only by asking how a trainer's tensors would arrive. So a file with no link is read again.

## The copy's second read

It came before the sync, so it read the page cache. In a publish both keepers read the disk afterwards, and it is gone. `add` keeps it, since nothing else looks at what may become the only copy. It costs 0.2 CPU seconds a GiB.

## The pass that is left

`add` of 3 GiB in 16 shards, on tmpfs and 14 threads of a busy machine, four runs in turn. One `cp` for each shard took 0.26 to 0.31 s.

| Build | Seconds | CPU s/GiB |
|---|---|---|
| 53a59376 | 0.72 to 0.81 | 2.7 to 2.8 |
| The watch, and the fused hash | 0.56 to 0.65 | 2.0 to 2.1 |
| And writes through a mapping | 0.56 to 0.59 | 1.9 to 2.0 |
| **One goroutine for each file**, with no mapping | 0.48 to 0.52 | 1.7 |
| The same with a mapping | 0.46 to 0.52 | 1.7 to 1.8 |
| And no check of the copy | 0.45 to 0.55 | 1.5 to 1.6 |

**The fused hash.** The chain and the leaves had a goroutine each, so that the chain of one large file ran at full speed. But that chain waits for each round's result, and leaves half of the SHA unit idle. In the kernels' benchmark,
the chain takes 0.67 s/GiB, the leaves 0.35, and both together 0.70. The receivers had used that kernel all along.

**One goroutine.** Reading, hashing and writing on three cores moves each span between their caches. That buys nothing while files outnumber cores, so `fanOut` now spreads out only once there are two cores for each file.

**The mapping lost.** It removes a lock that only several writers of one file contend for, and an import has one.

## What stands in the way

On 32 idle threads, `add` of 4 GiB went from 0.69 to 0.89 s to 0.55 to 0.62 s, against 0.22 to 0.25 s for the slower of `cp` and SHA-256. That is 2.4, and the aim was 1.5.
An import does what both of those tools do, and then reads the copy: about 0.35, 0.75, 0.27 and 0.2 s/GiB for the read, the hashes, the write and the check. With every core busy those add up, so twice the slower tool is about its floor.
Only a cheaper chain would move it. The kernel that interleaves two chains takes 0.44 s/GiB, but needs two files in step on one goroutine. I did not build that.
