# Releases of many shards

2027-01-08

## The problem

A release of 160 shards stopped a site of 1,000. Every report described every file that had no supplier. Each description threw the file's tally away, and the
introduction that followed rebuilt it over all machines.

## The coordinator

- **Sums are kept by differences.** Each file has a count for each piece, sliced by bit, so a report costs a few operations for 64 pieces. Plain counters would have
  been simpler, but would let one member's keys of forty bytes claim 256 MB.
- **Planning reads only those sums.** It had about ten passes over a file's holders. A fetcher is now chosen among the first 256 askers, unless none of them is sound.
- **A starved file is reported when that changes**, and peers are asked for once for a release. The rescue still runs when a report arrives, and not on the coordinator's
  clock, since only then does it know what the member holds.

These went in together, so I have no figure for each. With 300 real daemons asking for 160 shards at once, the coordinator took 0.31 cores; an earlier study, on another processor,
saw 0.81. `BenchmarkASecondOfAWideRelease` is linear: all asking for 200 shards costs 0.2 s with 300 members and 2.2 s with 3,000, and a second of reports 0.03 and 0.39 s.

## Files in order

A pull wants a few shards at once, so they must finish in turn. Worst wait over floor, simulated, from one holder to 60 machines:

| | At once | Asking over 5 s |
|---|---|---|
| Files take turns, and all end together | 1.078 | 1.079 |
| In the order in which they were wanted | 1.108 | 1.159 |
| So only from a neighbour that has them whole | 1.108 | 1.153 |
| **And the holder steers to its next file** | 1.066 | 1.083 |

I blamed the relays first, which the third row disproved. The uplinks fell to half at each file's end, because all the holder's neighbours asked it for the same last pieces.
It now answers one such request with `Busy`, and its `Ready` names the next file.

Only a release of 2 TB, at 25 Gbit/s, showed the next fault: 1.28. A receiver moved a slow request once a relay had the piece, but the holder was sending a substitute, which
then counted as passed on. Shards stayed unfinished until the window ran dry. I first blamed rarest-first, and priority for the oldest file gained nothing. Asking the holder for
that file first gave 1.18, taking cancelled pieces back 1.17, and **not moving such requests 1.02**.

With pulls that want 32 GiB at a time, 1,000 real daemons asking for 2 TB cost the coordinator 0.18 cores and 30 MiB, and the first byte left the origin after 0.6 s.
Simulating 2 TB for 10,000 machines would take over a day. For 24 it gives 1.000 from the origin, and 200 shards of 1 MiB for 1,000 machines in 40 racks give 1.003.

## Unequal demand

Four holders have eight releases, and 60 machines ask for one or two, with a long tail. TCP shares a link by connections, so the only asker of a rare release waited for
the popular one. Worst wait over floor, with each release on one holder, two or all four:

| | One | Two | Four |
|---|---|---|---|
| Before | 1.71 | 2.31 | 1.82 |
| A quota of uploads for each release | 1.28 | 1.31 | 1.35 |

On another seed, a machine that wanted both had two suppliers for the rare one against 24: 2.60, and 1.70 with a quota of suppliers. Making askers wait for pieces that
they could get elsewhere gained nothing.

With four holders it is still 1.4 to 1.5 over four seeds, about 2 s past the target. Those floors cannot all be met at once: the small releases' assume an equal share of the
holders, and the largest one's assumes a full port from the start. Equal shares with no loss would give about 1.33.

## One witness with many links

A throttled peer with several links counted as several witnesses that a holder's uplink was slow. Counting peers took the sweep's draw 46 from 1.96 to 1.08.

## Fewer leases on a thin link

With 10,000 daemons and 8 MiB at 256 KiB/s, eight leases end together every 8 s, and the site then moves eight pieces at once. Commit 0ecb4c1 tried two leases wherever a piece took over
4 s. Pieces then came evenly, but the worst wait was 42.7 s against 43.6, and an origin that caps each connection lost 2 to 9 s. It was removed.

## Unequal demand again

On real daemons, `scenarios/unequal-demand.toml` took 1.34 times the floor, once, on four busy cores. In the simulation the small releases end on their floors, and the popular one 2.3 s after the 24 s
that equal shares and its askers' ports allow. Its floor is 21 s.

| Simulated, two seeds | One holder | Two | Four |
|---|---|---|---|
| **Equal shares** | 1.02 | 1.28 | 1.17 |
| Several holders may all substitute pieces | 1.02 | 1.27 | 1.17 |
| A popular release gets 1.3 shares (e27f51dc) | 1.25 | 1.21 | 1.12 |

A larger share only moves the miss to the small releases, so shares stay equal.
