# One holder to one puller: an idle lock and five bytes

2027-01-04

## The problem

Sending 4 GiB from one node to another lost to libtorrent on wall time in one run of three, at 0.51 to 0.59 times its
CPU. I suspected the kernel's lock on the inode, and the hashes on a CPU without AVX-512. Both guesses were wrong.

Everything here ran on a quiet virtual machine of 32 AMD Zen 3 cores, with `scenarios/one-to-one.toml`. The trials sent
2 GiB, and every run is shown. CPU is in seconds a GiB for both ends, and differences under 0.3 are noise.

## What the profile showed

**The hashes were not it.** Leaves and chain together cost 0.69, exactly what the chain costs alone
([hash kernels](hash-kernels.md)).

**The write lock stood idle.** Writes took about 1.2 s of a 2 s transfer, so they did not fill their lock. Go queues the
goroutine that an unlock wakes on the waker's own core. The waker goes on to hash for 170 µs, and another core sleeps
before it steals the waiter. A writer now yields its core when another waits.

**The sender's `pread` cost more than both hashes,** 15 and 27% of the samples in two profiles. It read to just after a
frame's five-byte header, and Zen 3's copy instruction is known to be slow when the target is a few bytes further into
its page than the source. The data now starts on a page, with the header before it: 8%.

| Each row adds to the last one kept | Wait, s | CPU | Kept |
|---|---|---|---|
| Before | 1.99, 1.86 | 4.82, 4.38 | |
| Yield after a write | 1.48 | 4.39 | yes |
| Hash before the write instead of after | 1.44 | 4.36 | no |
| Data on a page boundary, and [loose timers](few-cores.md#without-privilege) | 1.46, 1.56 | 3.75, 3.85 | yes |
| Four TLS records to a system call, and hashing first | 1.47, 1.57 | 3.71, 4.07 | the batches |
| Reads of a whole frame too, and hashing first | 1.51, 1.56 | 3.95, 4.05 | no |

Batching records gains nothing here, as [before](frames-or-http.md). It stays for the swarm: among 60 nodes, CPU went from
6.33 and 6.00 to 6.10 and 5.78.

## Fewer cores

Two runs with the daemons held to four cores were both faster and cheaper (1.32 and 1.30 s, 3.84 and 3.19), so I had the
governor add cores only when less than half of one, or a tenth of all, is spare. That keeps the holder on four. I
expected the same of the puller, but it does fill four, and goes on to sixteen. Holding it back is a trade:

| At most | Wait, s | CPU |
|---|---|---|
| 32 cores | 1.59, 1.44, 1.47 | 4.06, 3.73, 3.79 |
| 4 | 1.54, 1.50, 1.37 | 3.68, 3.81, 3.37 |
| 3 | 1.70, 1.74, 1.66 | 3.22, 3.46, 3.34 |

Three cores come near the goal of 0.4 times libtorrent. Kettle is judged by the wait, so there is no cap.

## The result

The four commits that end in `f6e5125`, alternating with the code before them, at full size:

| | Wait before | Wait after | CPU before | CPU after |
|---|---|---|---|---|
| `one-to-one`, s | 3.85, 3.77, 3.86 | 2.92, 2.96, 2.99 | 4.82, 4.61, 4.75 | 3.99, 4.13, 4.09 |
| libtorrent, in the same rounds | | 3.98, 4.75, 4.89 | | 8.63, 8.89, 9.06 |
| `line-rate`, over the floor | 1.005, 1.006, 1.005 | 1.006, 1.005, 1.004 | 5.89, 5.80, 5.93 | 4.73, 4.47, 4.57 |
| `cold-60` | 1.005, 1.005, 1.004 | 1.004, 1.004, 1.004 | 5.64, 5.44, 5.28 | 4.87, 4.53, 4.67 |
| `warm-200` | 1.178, 1.188, 1.181 | 1.193, 1.165, 1.203 | 13.2, 12.5, 13.6 | 12.1, 11.7, 13.1 |

That is 0.45 to 0.46 times libtorrent's CPU, so the goal is still missed. Nothing large is left: four copies through the
kernel, AES-GCM at each end, the hashes, and waking threads. Go's AES-GCM does not use this CPU's 256-bit instructions,
and `crypto/tls` takes no other.
