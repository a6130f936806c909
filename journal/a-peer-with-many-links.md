# A peer with many links, and the first pieces of a release

2027-01-05

## The problem

Five draws of the simulated sweep missed 1.2 times their floor. Each started at one holder, and had a weak or failing port among the
first to ask. With other seeds for the jitter, some took 2 to 3.5. On real processes, 399 askers of one holder over thin links took
45 to 47 s, where 7e69a4a took 42.

Printing whom the holder served, several times a second, showed four causes.

1. A machine that asks first and alone opens up to 24 links to the holder, to use more cores. When the crowd arrives it keeps three
   quarters of the holder's uplink, and may be unable to pass any of it on.
2. If such a machine's port fails, its links hold every slot for as long as 24 pieces take. The holder ran at a quarter for nine seconds.
3. A slow neighbour was served whenever all the good ones happened to be between two pieces.
4. A few pieces from the origin made the site [fill in order](filling-in-order.md). Nodes then asked the holder for early pieces that
   everyone had, and up to four fifths of what it sent were repeats.

## What was chosen

A peer's second link takes an eighth of a slot. While others take pieces that only this node has, a peer gets those on one link, until it
has proved its uplink. A neighbour counts as taking pieces between two of them as well. The holder of a whole file is asked first for what no
other neighbour has.

Worst wait over the floor, as the mean of four seeds:

| | Draw 8 | 18 | 38 | 56 |
|---|---|---|---|---|
| Before | 1.35 | 1.62 | 1.31 | 2.11 |
| One link until proven | 1.25 | 1.31 | 1.35 | 2.44 |
| Second links take an eighth, alone | 1.61 | 1.62 | 1.39 | 1.26 |
| Both | 1.28 | 1.26 | 1.20 | 1.35 |
| All four | 1.21 | 1.18 | 1.25 | 1.26 |

I first gave every peer one link, proven or not. Draw 18 went from 1.25 to 1.64. A holder's connection gets only a share of its receiver's
downlink, beside a dozen that bring common pieces, so the holder needs many connections to fill its uplink. The extra links were doing
that by accident.

## Slots open as pieces come

With six slots, each hop of a release's first piece takes as long as six pieces. On 80 real processes with thin links:

| Slots | Worst wait, s | |
|---|---|---|
| Six from the start | 42.4 to 43.6 | |
| The square root of the pieces sent | 39.2 to 40.7 | Slow receivers hold both of a holder's first slots: draw 56 took 3.4 |
| The square root of the pieces held | 40.2 to 40.8 | |
| **Two, and one for every four pieces held** | 39.3 to 39.8 | |

The losers here were switches in a scratch copy, and were not committed. With 400 processes and the third rule, one run took 42.7 s.

## Rules that went

Each was switched off in 1,200 simulated faults, with no change in the mean wait above 0.1 s: a `Busy` that names other peers, and a
smaller handicap when most fetchers are set aside (8709119). A slow node's withholding of announcements went too, since the simulation's
tests pass without it (cb22dee). Keeping a late fetcher from new leases seemed idle as well, and I removed it. Without it a lone fetcher
that hangs got leases until the file could not finish in time, so 41222b5 brought it back.

## What is left

- Where uplinks are scarce, TCP shares them unevenly. With three weak machines among 20, the slowest healthy one took 26 to 30 s, where
  the uplinks allow 24. Asking further ahead, by the queue's round trip, did not help: 28.8 and 30.4 s.
- 200 askers of one holder at 6 MiB/s take 1.23 to 1.25 times the floor, where 7e69a4a took 1.12 to 1.15. They take in 3% too much, partly
  for transfers that are moved. Moving only for a supplier 16 times as fast made that 2%, and saved no time.
- Simulated, 600 askers of 15 GB at 10 Gbit/s take 1.11 at once, and 1.20 to 1.22 staggered. For 60 GB they take 1.08 and 1.18. The median
  staggered machine takes 1.01 to 1.03.
