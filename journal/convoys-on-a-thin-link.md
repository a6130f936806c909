# Convoys on a thin link

2027-01-08

## The problem

`site-1000` took 1.12 to 1.19 times its floor, 4 s too long, where the first version took 1.02. I suspected handshakes and the doubled sockets. Handshakes are a tenth of the processor
time in the first second, and then nothing. The column of sockets is the most that any sampled daemon had, and was 19 in a run of mine; a group's leader in the sample would explain 50.

## Where the time goes

All 1,000 daemons share 32 cores, which the release keeps half busy. **About half of the 4 s seems to have been the virtual machine's first use of its memory.** With 106 GiB touched beforehand, the same code, 9d35e39, took
1.05 to 1.13. That changes the measurement and not the product. The rest, in seconds:

| Build | Wait over floor | To the first byte | Lost on the origin link | After its last byte |
|---|---|---|---|---|
| 9d35e39 | 1.070 1.100* 1.078 | 0.45 0.51 0.76 | 0.31 0.19 0.06 | 1.51 2.51 1.69 |
| f0999c7, alternating with those | 1.063 1.137* 1.062 | 0.69 0.95 0.68 | 0.01 2.09 0.04 | 1.34 1.34 1.30 |
| 9d35e39 | 1.052 1.078 1.132 | 0.16 0.90 0.52 | 0.13 0.04 1.72 | 1.40 1.59 2.05 |
| 84f2ba6, alternating with those | 1.052 1.079 1.092 | 0.25 1.13 1.09 | 0.01 0.02 0.75 | 1.46 1.39 1.11 |

In runs marked *, the virtual machine waited 130 s for its processors. **The changes below shorten the tail by about 0.3 s, and their gain in the whole wait is within the noise.**

- **The start.** A thousand commands take 21 ms each to start. In a trace with 300, no rule held the first lease back, and each step waited for a core. I did not trace a run that took over a second.
- **The tail.** Reading 47 GiB back takes at least 0.5 s. With the start, that alone is over the target of 0.64 s. Separate machines share neither cost.
- **Convoys.** Each lease is one piece and takes 3 s, so up to 25 end together. The cores swung between 10% and 95% busy, the coordinator was held up for 0.3 s at a time, and the next leases began together again.

## What I tried

Simulated means of four seeds, as wait over floor. Ports a little faster than the origin stand in for scarce cores.

| | 48 nodes, ports of 1.33 origins | This row's link, ports of 1.43 | 8 MiB at 256 KiB/s | 30 GB, 10 MiB/s a connection |
|---|---|---|---|---|
| Before | 1.100 | 1.068 | 1.138 | 1.027 |
| **Spare slots close before the end** | 1.093 | 1.062 | 1.138 | 1.030 |
| And slow leases of one piece are spaced from the start (f0999c7) | 1.093 | 1.060 | 1.152 | 1.034 |
| And at 1.25 times the link's rate, not 2 (3b5f4f8, six seeds) | | 1.059 | 1.155 | 1.040 |

Spacing slows the search for slots, and the last column is a real case. So it stays only where even the smallest piece takes over a second. There the cores now mostly stay between 30% and 75% busy. It costs the third column 0.5 s.

Spacing also makes a trial look like a gain, since fewer leases run than there are slots. An epoch of the search therefore begins only once they are nearly full.

## Found on the way

The changes moved a fault test onto an older fault. While a throttled replica held drafts up, all other members counted as laggards, so it got the next leases itself: 14.6 s against a limit of 13. And a file of
16 pieces that had spent three fetched none of its new pieces, as [suspected before](losing-most-of-ten-thousand.md). I found that one by reading; a test of mass loss that failed with f0999c7 passed after its fix.
