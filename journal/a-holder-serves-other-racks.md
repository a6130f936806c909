# A holder serves other racks

2027-01-08

## The problem

[Each piece entered a rack once](one-copy-into-a-rack.md), but slowly. Six racks of twelve took 1.85 times the floor from one holder, with 96 pieces. Subnets that are not
racks were a tenth slower than with no racks, and wrong names half as slow again. I had blamed depth alone: a piece is passed on only when it is whole.

Unless marked real, figures are simulated means of two to four seeds, as the worst wait over the floor. Differences under 0.03 are noise, and under 0.08 with 96 pieces. Ports carry
4 MiB/s. Commit c08ec1a1 has the harness, and most losing options behind switches.

## Where the time went

Counting the pieces in each rack every half second showed four lags of about ten to twenty pieces each: into the holder's rack, out of it, into each other rack, and inside that.
The holder's rack filled its link, but three pieces in ten were repeats. And at the end all links stood idle for a second while five pieces were missing.

Tuning found nothing. From 1.72, three or four slots gave 1.71 and 1.70, a limit on suppliers 1.68 to 1.74, twice the neighbours 1.74 to 1.80, two or twelve gateways 1.77 and 1.91,
and news without batching 1.79.

## What worked

| Change | 96 pieces, holder | 400, holder | 200, cold |
|---|---|---|---|
| Before | 1.72 | 1.20 | 1.21 |
| A gateway keeps its bid when it is told `Busy`, alone | 1.73 | 1.20 | 1.16 |
| The holder sends to other racks, and its mates repeat nothing, alone | 1.64 | 1.15 | |
| Both | 1.53 | 1.16 | 1.15 |
| Both, and other racks go first in every upload queue | 1.51 | 1.15 | 1.15 |
| Those, and six gateways | 1.49 | 1.12 | 1.13 |
| Those, and fewer slots near the end of a cold release | | | 1.11 |

At real sizes, four racks at 10:1 went from 1.17 to 1.09 from a holder, and from 1.06 to 1.04 cold, with the first two changes.

The idle second was a livelock. A gateway that was told `Busy` gave up its bid, was invited, had to bid again, and so passed. Keeping the bid made a new fault: two gateways could
each keep one for the same piece, and leave it to the other. That gave a run of 1.76 among ten. With a tie-break, sixteen runs lay between 1.44 and 1.57.

Fewer slots near the end cost 0.03 to 0.06 from a holder, where no port has anything to spare for catching up.

## When the rack's link is thinner than a port

The holder's own rack then gets the release at the link's rate: 1.8 to 2.1 times its floor, where it had 1.2.

| Design | 96 pieces, link of 1.2 ports | Link of 0.6 ports |
|---|---|---|
| Through the mates | 1.72 | 1.25 |
| Always to other racks | 1.50 | 1.77 |
| The mates always have one slot; two | 1.66; 1.70 | 1.74; 1.38 |
| Time the port on the mates first, and then try the others | 1.73 to 1.99 | 1.28 to 1.62 |
| **Give the mates one slot for half a second, and compare it with the others** | 1.52 | 1.26 |

Mixing the two ways has the costs of both. The winner needs no estimate of the port: if the port is the limit, TCP gives all slots the same. On real sockets one such trial
seemed to fail in two runs of four, so it now takes two in a row.

A rack that takes pieces quickly and cannot send them on costs more than before: 1.22 against 1.15. So can gateways whose ports crawl. One real run gave the healthy racks 21.2 s against 18.1.

## A very thin link

Behind a quarter of a port, dozens of transfers crawled, were cancelled and began again: 1.55, for 1.5 copies. Longer patience gained nothing, and a limit by slots gave 1.37. One transfer
for each gateway while they nearly crawl gives 1.18, for 1.08 copies. A coordinator behind such a link still steps down; that run took 1.34.

## Wrong names

Names that cut across racks keep a node on its slowest paths. The sign is an outsider four times as fast as the mates.

| | From a holder | Cold | Copies into a true rack with six of eight paused |
|---|---|---|---|
| No names | 3.4 | 4.1 | |
| Wrong names, before | 5.6 | 4.3 | 1.3 |
| Such an outsider counts as a mate | 2.9 | 2.6 | 1.4 to 1.6 |
| It gives only what far slower mates have | 2.9 | 2.4 | 1.3 |
| And only if other outsiders are slow too | 3.4 | 2.5 | 1.3 |

The last step guards a busy rack whose outsiders are idle. It was aimed at the 1.3, whose cause was another: gateways that woke had lost their links to the two mates with the
release. They now ask again, which gives 1.07.

With ports of 16 MiB/s that still took 3.2, against 2.5 with no names. **A node with such an outsider now takes from only two slow neighbours at once**: 2.4. More neighbours gave 2.9, and making
everybody a gateway 3.1.

## Not built

Passing a piece on before it is whole would remove most of what is left. But every rate that a node measures would then be that of the slowest link upstream, a frozen machine would
stall whole chains, and a node would offer bytes that it has not checked.

## Six of eight ports fail at once

That test passed only by its seed: seven of sixteen took over 1.25 copies, and up to 2.1. The two sound machines took their throttled neighbours for witnesses against their own uplinks. Each then passed the other over
as slow, and imported everything.

| Design | Seeds over 1.25 copies | Worst wait |
|---|---|---|
| Slow neighbours are no witnesses against an uplink that was just fast | 0 of 24 | 2.7, since the throttled acquitted each other for good |
| Such a verdict stands, but the node takes all requests | 7 of 24 | 1.6 |
| That, and a gateway believes a mate's rate over its verdict | 3 of 24 | 1.7 |
| Such a verdict ends, once; a mate that crawls counts as slow | 0 of 32 | 2.4 |
| That, and a mate that keeps up does not | 0 of 64 | 2.1 |
| That, but the verdict returns unless two seconds disprove it | 3 of 80 | 1.6 |
| That, and a mate's verdict counts only once a transfer is under the threshold | 1 of 80 | 1.5 |
| **Only once a transfer is four times slower than an outsider's** | 0 of 100 | 1.8 |

That trust had a price where gateways receive well and a firewall drops most of what they send. With four of eight like that, real daemons took 37 to 42 s on a floor of 12, for 3 copies, against 27 to 37 s
before. A gateway with a slow uplink now imports nothing: 25, 31 and 34 s, for 1.8 to 2.6 copies. The simulation, which drops no packets, gives only 1.1 copies, so the rest is unexplained.

## On real daemons

Single runs on eight busy cores, before those last fixes. The first column's first row is of 134cab5, and its others of 1e4ae05.

| | Before | Now |
|---|---|---|
| Six racks of twelve, 96 pieces | 1.85 | 1.63, 1.64, 1.72; 1.65 on 32 cores |
| Wrong names, from a holder; cold | 3.40; 2.36 | 3.59; 2.36. Without near neighbours, 5.14; 3.50 |
| Subnets that are no racks, from a holder; cold | 1.24; 1.12 | 1.30; 1.15 |
