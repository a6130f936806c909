# Filling a fast link

8 January 2027

With [cheaper hashes](midstates.md) and [frames](sealed-frames.md), we sampled a pull's rate every 40 ms to see what else it waits for. Unless noted, it
is 8 GiB in 16 shards on tmpfs, with both ends on one idle machine of 32 Zen 3 cores. The scripts and switches are in 403fb9e3.

| Late machine, one holder | Seconds | CPU s/GiB, receiver and sender | Peak, MiB |
|---|---|---|---|
| 16 curls | 0.85 to 0.97 | | |
| 1e4ae05 | 3.79, 3.69 | 5.93 + 1.37 | 126 |
| Now | 1.62, 1.54, 1.55 | 2.72 + 1.17 | 121 |

That is 0.53 of the CPU, and 1.7 times curl's time, where the target was 1.5. Three holders took 1.69 to 2.06 s. At 3.9 s a GiB, 32 cores need 0.97 s, and
the rest is the start and the last read-back. The first run after a large allocation is left out. It took up to 26 s, and curl's 3.5,
probably while the host backed the machine's memory.

On disks we have only two runs of 2 GiB each, on eight very busy cores. On ext4 they took 3.1 and 5.2 CPU seconds a GiB, against 7.5 and 5.8 for 1e4ae05. On a loop XFS they
took 3.8 and 3.2, against 12.1 and 7.6.

## One file takes 2 GB/s

The kernel lets one buffered write into a file at a time. Finishing shards strictly in order, to shorten the last read-back, held the pull to 1.5 to 1.8 GB/s.
A node now takes one more file at once for each 700 MB/s that it receives, so nothing changes on slower links.

The origin's leases went file by file too. A file now yields to others while it gets 500 MB/s. One machine, from a local HTTPS origin, including half a second of start-up:

| | Seconds |
|---|---|
| File by file | 4.29, 3.10 |
| **500 MB/s a file** | 2.55, 2.69 |
| 300 MB/s | 2.57, 2.47 |

With all changes and a daemon that is ready, it takes 1.87 to 1.98 s, which is 36 Gbit/s. One file of 4 GiB takes 4.2 s, or 8 Gbit/s; the serial chain would allow 12.

The daemon then peaked at 170 to 352 MiB, against a target of 256. A lone machine gets every lease, some 150 at the height of the search for slots, and each has a chunk. That is not yet bounded.

## Cores came late

The [governor](few-cores.md) measured over 80 ms, and only when a timer changed. So a pull spent a third of a second on one core and then on four. It now looks at each turn of
the loop, and adds cores after 8 ms in which they were full while work waited.

| Three holders | Seconds |
|---|---|
| Before | 1.94, 1.87 |
| A look every 10 ms | 1.69, 1.55, 1.65 |
| No governor | 1.45, 1.48, 1.54 |
| No governor, 16 files at once | 1.52, 1.65, 1.56 |
| That with tight timers | 1.58, 1.58, 1.65 |
| That with 16 links, or 40, in place of 24 | 1.74, or 1.62 |

Later, with a look at each turn, the 8 ms rule alone made no clear difference: 1.69 to 1.87 s with it, and 1.67 to 1.90 without. It reached 3 GB/s a quarter of a second sooner,
but in the one run that we sampled the rate then stayed near 4 GB/s for 0.7 s. At 2 Gbit/s it cost 2% more CPU.

## Capped flows

Clouds cap a flow at 5 Gbit/s, a twentieth of the port. We scaled that to 1.5 and 30 Gbit/s with HTB. The pull filled the port after 0.3 s, and took 2.88 s for a floor of 2.29; 16 curls took 3.5.
One link's reader handles about 0.45 GB/s, so 100 Gbit/s needs some 30. The limit went from 24 to 40. No real port of that speed was measured.

## Dragonfly

Its Rust client 1.6.0, with its scheduler, one holder and default settings, on 16 cores of a **very busy** Zen 5. Only CPU and memory mean much. It does not
encrypt, checks pieces by CRC32, and reads nothing back unless it is given a digest. Every copy was compared.

| 4 GiB in 16 shards | Seconds | CPU s/GiB, both ends | Peak, MiB |
|---|---|---|---|
| Kettle | 2.1 to 2.9 | 3.3 to 3.9 | 88 |
| Dragonfly | 1.6 to 2.0 | 2.0 to 2.3 | 382 |
| With `--digest` | 1.9 to 2.3 | 3.2 to 3.3 | 434 |
| **One file of 2 GiB** | | | |
| Kettle | 2.0 to 2.2 | 3.4 to 3.7 | 57 |
| Dragonfly | 1.7 to 2.0 | 1.5 to 1.8 | 247 |
| With `--digest` | 3.1 to 3.4 | 2.4 to 2.7 | 229 |

## What is left

In the receiver's profile, decryption is 20%, the hashes 17% and tags 6%. The kernel's copies are 14%. Its spin locks are 11%; where we traced them, the read-back
was moving tmpfs pages to the active list. In a bare test, reading through a mapping avoided that, at 0.4 to 0.5 CPU seconds a GiB against 0.6 to 0.9.
