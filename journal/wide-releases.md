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
