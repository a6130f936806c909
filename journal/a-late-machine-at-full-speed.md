# A late machine at the speed of its hardware

2027-01-05

## The problem

Most machines ask after the origin has finished, so their wait is one node's speed. Pulling 8 GiB in 16 shards from
three holders took four times as long as 16 curls, and left most cores idle. The rewritten flow control had made it a
little slower still: 3.6 and 3.8 s against 3.2 and 3.3, on a busy machine.

All other numbers here are from quiet virtual machines of 32 AMD Zen 3 cores, with both ends on one machine. Those
machines differ by about 15%, so compare only within a table. `kettle-lab speed` repeats the final ones.

## Many shards

The profile had no hot spot. The puller spends half its time on hashing and the rest on TLS and copies, all on the one
goroutine that reads the link. So a link carries 300 to 500 MB/s, and a node stopped at eight links.

Handing chunks from the reader to other cores would add a wake-up and a cold cache to every chunk. More links keep each
chunk on one core, and the swarm could already open them. Three things held it back: the limit of eight, the slots at
both ends, and an estimate of the link that rose only twice a second. Now links and slots grow with the estimate, up to
24, and a fast link's estimate rises as soon as a sample is clearly larger than what is under way. Nothing changes below
300 MB/s, and the slots change only above 1.2 GB/s.

| | Seconds |
|---|---|
| Eight links (4c99ebf) | 3.52, 3.45 |
| 16 links | 2.19, 2.28 |
| **24 links** | 2.20, 2.18, 2.02 |
| 24 links from the first moment, all cores from the start, no slots | 2.08, 1.76 |

A third of the cores were still idle. I guessed at the loose timers, at the governor's window, and at system calls: tight
timers (2.02, 2.01), a window of 20 ms (2.43, 2.28 against 2.14 to 2.54) and 17 TLS records to a write (2.19 to 2.31) all
changed nothing. It was the garbage collector. A heap of 12 MB was collected 56 times in one pull, and each pause has to
wait for hashing code that cannot be preempted.

| | Seconds | Peak, MiB |
|---|---|---|
| Before | 2.25, 2.31, 2.36, 2.30 | 42 |
| From 4 cores straight to 32 | 2.45, 2.23, 2.16, 2.22 | 42 |
| A ballast of 32 MiB | 1.93, 1.92, 1.83, 1.91 | 62 |
| **Both** | 1.95, 1.80, 1.85, 1.81 | 92 |

A ballast adds a fixed amount, whereas a higher `GOGC` would multiply the heap of a large coordinator. It exists only while the
node uses more than four cores. The result is 2.1 times curl. At 4.3 s of CPU a GiB, 32 cores cannot do better than
about 1.2 times, so what is left to gain is in the first few tenths of a second, and in CPU.

The extra links cost nothing measurable at lower rates. In three alternating runs at half size, `cold-60` took 5.8 to 6.1 s of CPU a GiB
before and 5.7 to 6.0 after, with waits of 1.006 to 1.009 and 1.008 to 1.016 times the floor. `line-rate` took 4.1 to 4.2 before and
4.1 to 4.3 after, and its wait fell from 1.04 to 1.01. (Its first run, on untouched memory, took 1.54.)

## One file

The kernel lets one buffered write into an inode at a time. I believed that Kettle left that lock idle between writers, and
built two ways to keep it busy. Neither gained anything, so it was already full. Seconds for 4 GiB:

| | tmpfs | ext4 |
|---|---|---|
| **One writer at a time, as before** | 2.53, 2.49 | 1.99, 1.98 |
| Two in the kernel, one of them spinning; 13% more CPU | 2.50, 2.56 | 2.03, 2.08 |
| The same, with no `fstat` while writes overlap | 2.42 | 1.91 |
| A queue, and one goroutine that writes | 2.49, 2.55 | 2.12, 2.13 |

Then the two ways around the lock, on another machine:

| | tmpfs | ext4 | ext4, 8 GiB in 16 shards |
|---|---|---|---|
| **Buffered** | 2.91, 2.87 | 2.37, 2.39 | 3.15 |
| Each chunk copied into a mapping | 6.53, 6.43 | 7.77 | |
| Each chunk written directly, after `fallocate` | | 3.99, 3.96 | 7.50 |

Even bare, with 16 threads and 4 MiB at a time, neither clearly beats one plain writer: mappings are level on tmpfs and less
than half as fast on ext4, and direct writes are level on this disk. With chunks of 256 KiB, the first pays for
unmapping and the second waits for the disk. Direct writes might win on a disk much faster than the page cache, but they would
need megabytes of buffer for each link, and would send every upload to the disk. The 4% from `fstat` is not worth a weaker
watch for other writers. So the write path is unchanged, and one file takes 1.45 to 1.7 times the bare time. Why the same
writes take longer in Kettle was not established; the likely cause is that each comes from another core's cache.

These trials were a few lines behind switches, without the checks that real ones would need, and were not committed.

## Sharing the machine

A limit on the download rate could space out requests, or slow down reads. Spacing lets each piece arrive at line rate, and
the node would go on telling its neighbours that its link is fast. Slow reads look like a slower link, which flow control
and leases handle already. So the limit is on reads, from peers and from the origin together.

[The measurements](past-benchmarks.md#one-machine-at-full-speed) were a surprise. `background` did nothing for a job
that writes to the disk. The likely reasons are that the kernel's own threads do much of the writing back, and that
`mq-deadline` ignores levels within a class. Beside a job that fills every core, it slows a pull to 40 MB/s: the node gets a
tenth of one core, and the governor sees no reason to add another. `download-rate` helped the first job, and kept the pull going beside the second.

That crawl had two causes, and curing either alone left most of it. The governor adds cores when the process uses the ones
that it has, which a thread of low priority on a busy machine never does. And at niceness 10, every step that runs on one
thread gets a tenth of a core, however many threads there are. These are pulls of 1 GiB with `--neighbour cpu`, on 32 cores
that other work was loading too, so only the ratios mean much:

| With `background` | Pull, s | CPU job's speed |
|---|---|---|
| As it was: niceness 10 | 11.9 17.7 15.1 13.0 10.5 | 0.96 to 1.28 |
| Counting the time that threads wait for a core as use | 11.4 8.9 | 0.79 to 1.05 |
| Every core unless idle | 10.7 6.8 7.8 | 0.88 to 1.02 |
| Niceness 5 | 6.9 8.1 6.4 | 0.98 to 1.11 |
| **Every core unless idle, and niceness 5** | 4.0 3.7 5.0 5.1 4.2 3.9 | 0.82 to 1.02 |
| Without `background` | 1.9 2.9 | 0.98 to 1.00 |

We first guessed that the governor was the whole cause, and that the waits in `/proc/self/task/*/schedstat` would show it
the real demand. That gained little, and was not committed. The design that we kept takes the same CPU time from the job, in
a shorter while. It costs about a tenth more CPU at a steady 50 MB/s on a machine with no such job, and 50 MiB more memory at
full speed. The benchmark page's row for `background` is from before this change.
