# Pooling over distant, lossy and shared links

2027-01-05

## The problem

Pooling was built on links with no delay. At 120 ms and one lost packet in a thousand, CUBIC holds a connection to about
half a megabyte a second, and three sites took twice their pooled floor. Where one link carried both the hub and the other
sites, pooling was 27% slower than fetching alone. And a release that one site had left it once for every other site.

## Numbers

`lossy-backbone`: three sites of three, 1 GiB, every link 15 MiB/s, 120 ms. The figures are the worst wait over the pooled
floor of 22.8 s, one for each run. The machine was shared with other work and 45 to 65% busy; a star marks 85%, at which
the lab's own packet forwarding falls behind. The first two rows are therefore not comparable with each other.

| | No loss | Loss, BBR | Loss, CUBIC | Loss, CUBIC only | No loss, rate 4 times too high | `shared-link` |
|---|---|---|---|---|---|---|
| 4c99ebf | 1.19 | 1.18 | 2.18 | the same | 1.21 | 1.28 |
| Before this change | 1.46* | 1.44* | 2.46*, 1.92 | the same | 1.48* | 1.27*, 1.17 |
| After | 1.12, 1.12 | 1.11, 1.14 | 1.11, 1.11 | 1.14, 1.15 | 1.15, 1.14 | 1.03, 1.03 |
| After, with 2.5 GiB | | | 1.07 | | 1.09 | |

"CUBIC only" is a build that does not ask for BBR, as on a machine that does not allow it. Sites that do not pool take
1.01 in `shared-link`. The first run of each pair in "After" lacks the rule for thin links below.

**The target of 1.10 is missed at 1 GiB, and met in the two cases tried at 2.5 GiB.** Imports need two seconds to reach
their rate: a first piece, a poll, four round trips of handshake, and slow start. That is 1.3 s of the wait at any size.
Connections opened ahead of time might save a quarter of it, and were not built. Once running, links carry about 14.5 of
their 15 MiB/s, and 13.5 when the setting is too high. The rate is found only by the number of leases; pacing the grants
at the measured rate was not tried.

## Filling a lossy link

| Option, under CUBIC | Result |
|---|---|
| Ask the kernel for BBR | 1.33* |
| A connection for each lease, without BBR | 1.65* |
| Both | 1.32*, 1.17 |
| BBR, two leases a slot, one connection for each supplier | 1.18 |
| The same, with a connection for each lease | 1.20 |
| The same, with a connection for every two leases | 1.14 |
| That without BBR | 1.30 |
| With the origin racing the last imports, as in [coded pieces](coded-pieces.md) | 1.11; without BBR 1.14 |

The differences among the rows with BBR are within the noise. I had expected BBR to be the whole answer, but a daemon
without privileges may choose only what the system allows, which is often not BBR. The second lease in each slot and the
extra connections are for that case: the search for slots reaches 64 leases on some 32 connections in three seconds, and
CUBIC then fills the link as well as BBR does. What was left was the tail, where one connection stalled for four seconds.

Two leases a slot made links of 1 MB/s slower, 35.5 s against 34.8 s with five sites, since the queue was then nearly three
seconds long. A slot is now shared only while a piece takes under a second: 34.3 and 34.4 s against 34.6 and 34.9 s.

## One link for everything

The hub's connections are short and the imports' are long, so on a shared link imports lose packets and stall, and single
pieces took ten seconds. More connections made it worse, 1.67*. Racing the stalled imports from the origin gave 1.17. No
schedule can gain anything there with raw bytes, so the site has to notice, and stop.

It suspects a shared link when the origin's rate has fallen and the total is little above the origin's best. A hub that
has slowed down looks the same, so the site pauses its imports, and resumes within two seconds unless the origin makes up
for them. Bytes count as decoded, so coding that gains more than a tenth keeps the imports going.

Two versions failed. One wanted three windows in a row within 10% of the best, and noise kept one site of three from ever
pausing: 1.24 and 1.15. The next took the best from single windows. Members report pieces in batches, so that was a
quarter too high, and sites with separate links paused for two seconds at the start: 1.20 instead of 1.11. Both figures
are now means of several windows.

The five to eight seconds before the pause still cost 2% against never pooling. The finding is not kept for the next
release, which may come as deltas.

## A release that one site has

The sites that wait for a file divide it as they divide the origin, with the same code: own share first, then what nobody
has begun, then anything. A poll's answer says whether the site is waiting, and what it is importing. Earlier releases
say neither, and get no share.

| `one-site-has-it`: three sites ask, 240 MiB, 4 MiB/s a pair | Worst wait | Copies that the holder sent |
|---|---|---|
| Before | 65.5 s | 3.18 |
| After | 26.3, 27.3 s | 1.17, 1.22 |

Three links at once need 20 s, and over 3 s go to finding that the hub is down. The copies are the kernel's count; the leases
on the holder's site brought 1.07. The excess is the last second or two, in which the holder's links would otherwise idle.
