# One file from many cores

10 January 2027

## The problem

A late machine took 1.6 to 1.7 times as long as 16 curls for a release of shards, and 2.6 times for the same bytes in one file. The goal was 1.25 for both, and 1.5 CPU seconds a GiB for the receiver.
**Both goals were missed.** One file is now as fast as shards, and the rest is explained below.

Unless noted, both ends share an idle virtual machine of 32 Zen 3 threads, on loopback and tmpfs, with 6 GiB of fresh bytes and one holder. Every copy was compared. CPU is in seconds a GiB.
Batches ran on different hosts, so compare only within a table.

## Each change by itself

The switches are in 7ae7a00f. Seconds are those of three runs, and CPU is the median, receiver + sender.

| | One file, s | CPU | 16 shards, s | CPU |
|---|---|---|---|---|
| 16 curls | | | 0.67, 0.63, 0.75 | 1.55 + 0.18 |
| No change | 2.08, 2.13, 2.15 | 2.38 + 1.57 | 1.23, 1.26, 1.30 | 2.82 + 1.90 |
| Write through the mapping, and unmap after each write | 1.51, 1.55, 1.68 | 2.65 + 1.65 | | |
| **Write through the mapping**, and unmap each full run | 1.42, 1.51, 1.59 | 2.45 + 1.71 | | |
| The same, with stores that pass the cache | 1.49, 1.43, 1.63 | 2.45 + 1.68 | 1.17, 1.19, 1.17 | 2.47 + 1.91 |
| Four runs of huge pages made ahead | 2.13, 2.19, 2.36 | 2.53 + 1.63 | 1.19, 1.20, 1.25 | 2.71 + 1.93 |
| **Frames opened in place** | 2.03, 2.17, 2.15 | 2.24 + 1.66 | 1.24, 1.21, 1.25 | 2.64 + 1.94 |
| The sender encrypts from a mapping | 2.00, 2.11, 2.11 | 2.40 + 1.43 | 1.24, 1.20, 1.22 | 2.71 + 1.75 |
| 16 links and not 40 | 2.13, 2.14, 2.13 | 2.39 + 1.65 | 1.38, 1.31, 1.31 | 2.73 + 2.07 |
| Receive buffers of 200 KiB | 2.09, 2.21, 2.20 | 2.56 + 1.67 | | |
| The read-back unmaps once | 2.03, 2.22, 2.21 | 2.44 + 1.70 | 1.25, 1.24, 1.35 | 2.73 + 1.97 |

These pulls began as soon as the daemons had met, which added about 0.3 s to those of one file. Later batches waited.

Encrypting from a mapping saves 4% of the CPU, only for a holder on tmpfs. It would need a guard against faults around the cipher and the coder, so it was left out. So were the
stores that pass the cache, which need assembly and did nothing for one file.

With mapped writes in place (b335ec34):

| | One file, s | Runs in ordinary pages, of 768 | 16 shards, s |
|---|---|---|---|
| 64 MiB collapsed at once; a writer waits 6 ms for a turn | 1.25, 1.28, 1.26 | 101 to 122 | 1.23, 1.27, 1.32 |
| Pages made ahead | 1.32, 1.31, 1.27 | 127 to 143 | 1.22, 1.21, 1.33 |
| A writer always waits | 1.02, 1.06, 0.98 | 0 | |
| **256 MiB at once** | 1.06, 1.08, 0.99 | 0 to 1 | 1.24, 1.18, 1.25 |
| That, and pages made ahead | 1.17, 1.08, 1.11 | 32 to 45 | 1.17, 1.32, 1.19 |
| Ordinary writes, not through the mapping | | | 1.25, 1.20, 1.22 |
| **One shard at a time for each 2 GB/s**, and not 0.7 | | | 1.13, 1.12, 1.15 |

**I expected pages made ahead to be the cure, and they did nothing.** The limit was the number of collapses at once, since each first waits for every other core. Makers that run ahead only take
the writers' turns. Waiting without a limit [loses on busy machines](huge-pages-on-tmpfs.md), so the bound was raised.

## Faults, and resident memory

A write through a mapping faults if the file was cut short, or has a hole on a full disk. The fault ends the copy, and an ordinary write follows, which succeeds or names the error.
A real daemon outlived both during a pull of 3 GiB: five truncations ended in a right file, and holes on a full tmpfs in "no space left on device". Only tmpfs is mapped.

Mapped pages count as the process's resident memory, although they are the file's. Unmapping after each write interrupts every core, for 0.25 CPU. Unmapping each run once it is full left 800 MiB
mapped for shards, since pieces come out of order. So the process notes the huge pages that it has touched, and sheds them together at 64 MiB, or after 20 ms.
My first version let every goroutine shed a set of its own at once, and reached 1,135 MiB. My second made the read-back queue behind the one set, so its readers again shed what they have passed. The peak is now about 300 MiB at full speed, against 150 to 180, and all of the difference is shared.

## Shards in turn

A fast download took one shard for each 700 MB/s. At 12 GB/s that is 18 shards, which then end together, so that no read-back passes during the download. The reason was the lock on each file,
which direct and mapped writes do not take. The store now tells the swarm whether a file's last write took it. If not, a shard gets 4 GB/s.

| ext4 on one virtio disk; two runs | 9 GiB in four shards, written directly | 6 GiB in 16, through the cache |
|---|---|---|
| Curls, and a sync | 8.9, 9.2 | |
| One shard for each 700 MB/s | 7.21, 7.26 | 3.41, 3.02 |
| The same, with twice the share for the first | 7.53, 7.47 | 3.21, 3.07 |
| One shard at a time | 6.83, 6.47 | 2.95, 3.11 |

That is a gain of 8%, which is weak evidence: a single later pair on that disk gave 7.39 and 7.32. The disk writes 6 GiB in 2.25 s and reads them in 2.24, so it leaves little to hide. No NVMe array was at hand.
One file cannot hide its read-back at all, which must follow the sync of its last piece. It took 3.9 s there, where shards took 3.2.

On XFS, on a loop device with 14 busy Zen 5 threads, 3 GiB took 5.1 s before and 4.6 after in shards, and 3.9 and 3.6 as one file, beside 2.7 for curls. Those are the better of two noisy runs; the worse were 7.2, 6.5, 7.6 and 7.4.
A delivery there is a reflink, which is read from the disk a second time.

## From a fast origin

Pieces from the origin mostly arrive before their place in the whole-file hash is known, so the hash reads them again. I meant to chain them in the receive buffers, and did not build that.
It needs one lease at a time for each file, at the speed of the hash. A real origin gives a tenth of that on a connection, and a chain that has once fallen behind does not catch up on busy cores.
The hash now reads huge pages where they lie, which saves the copy and a goroutine.

| | 16 shards, s | CPU | One file of 3 GiB, s | CPU |
|---|---|---|---|---|
| 16 curls, from a server that uses `sendfile` | 0.66, 0.60, 0.56, 0.66 | 1.4 | | |
| 53a59376 | 1.16, 1.18, 1.15, 1.22 | 3.25 | | |
| The other changes | 1.16, 1.13, 1.19, 1.30 | 2.94 | 2.46, 2.52, 2.49 | 2.66 |
| **And the hash in place** | 1.12, 1.27, 1.31, 1.29 | 2.80 | 2.30, 2.29, 2.41 | 2.27 |

One file gains 7%. Shards save CPU, but not time, and may have lost some: an earlier batch gave 1.34, 1.28 and 1.15 s against 1.20, 1.09 and 1.16. The goal of 1.5 times curl is missed.
SHA-256 takes 1.2 of the CPU there, and the lab's hub takes 0.85 of the same cores, where curl's server takes 0.2.

## The result

`kettle-lab speed --work late --holders 1 --size 6GiB --warm`, against 53a59376:

| | Before, s | Receiver's CPU | After, s | Receiver's CPU |
|---|---|---|---|---|
| 16 curls | 0.74, 0.67, 0.66 | | | |
| 16 shards | 1.12, 1.09, 1.04 | 2.62 | 1.13, 1.03, 1.06 | 2.45 |
| One file, in another batch | 1.73, 1.68, 1.72 | 2.39 | 1.04, 1.07, 1.04 | 2.12 |

The gains that shards showed under the switches did not survive as time.

## The newest Go

Go 1.27.5 and 1.28rc1 have the same SHA-256 assembly as 1.26.8 on amd64, and no VAES or VPCLMULQDQ anywhere in `crypto`. I read that from their sources, and timed neither. The toolchain stays.

## What stands in the way

The profile of one file of 3 GiB on 14 Zen 5 threads, before these changes, beside 16 curls:

| CPU s/GiB | Receiver | Sender | Curls, both ends |
|---|---|---|---|
| SHA-256, leaves and chain | 0.59 | | |
| AES-GCM | 0.61 | 0.32 | |
| Sockets | 0.24 | 0.43 | |
| Making pages, and writing them | 0.30 | | |
| Reading the file | | 0.16 | |
| Tags, twice | 0.22 | | |
| The loop, the scheduler, garbage and the rest | 0.19 | 0.12 | |
| All | 2.15 | 1.03 | 1.79 |

From 150 ms on, 12 to 13.4 of the 14 threads are busy, so the time follows the sum. A ratio of 1.25 allows about 2.55. The hashes, the cipher and the sockets alone take 2.0 even with frames opened in place,
and storing and checking 0.7 more. So the goal needs a faster cipher, which must be the standard library's, or ends that do not share their cores. The kernel's TLS would also remove two copies, but is another cipher too.

| One file on 32 Zen 3 threads, after the mapped writes | Lasts | Threads busy | Waiting for |
|---|---|---|---|
| Links, frames and cores ramp up | 0.2 s | 3 to 18 | Each round of links needs a sample of the rate. With all cores from the start, the pull was 0.1 s faster. |
| Pieces flow | 0.7 s | 22 to 25 | Mostly computing; writers also wait for their collapses |
| Read-back | 0.1 s | 18 to 20 | Memory |

Shards of 192 MiB cost about 0.45 more, for the messages and records of pieces of 256 KiB. That part of the profile is flat, and shards of real size have pieces of 4 to 16 MiB.
