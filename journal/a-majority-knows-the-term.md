# No lease is sent until a majority knows its term

2027-01-04

## The problem

A simulated schedule cost 2.0 times a small file. The coordinator's packets stopped reaching four of its members, one of
them a successor, while theirs still reached it. It replaced that successor, opened a new term, and went on leasing. The
four then made a majority of the roster as they knew it. None had heard of the new term, so their leader believed its copy
of the accounts, and fetched the same pieces free of charge.

The design counts on any two majorities sharing a member who knows the latest term. But it only checked that a majority was
*present*, not that it had *heard*. [A shorter silence for the majority](write-ahead-leases.md) was meant to cover the difference.

## What I tried

| Rule | That schedule |
|---|---|
| A displaced successor must confirm that it has dropped its copy | Still 2.0 times. The successor fell silent 0.5 s before the last of the others, and a silent one cannot be waited for. |
| Members report the term, and leases wait for a majority of those reports | Holds |

The first rule patched one way to lose a successor. I had expected the shorter silence to cover the rest, but behind a
one-way cut members stop reporting up to two intervals apart, and it allows for one. The second rule depends on no timing.

## The cost

One round trip to every member for each term, and only if leases are waiting; otherwise the next beat does it. Simulated
mean waits over the floor, for 60 nodes and 12 seeds each:

| Fault | Before | After |
|---|---|---|
| Coordinator killed | 1.0046 | 1.0046 |
| Coordinator frozen | 1.0389 | 1.0387 |
| Successor frozen | 1.0270 | 1.0272 |
| 1,000 nodes, coordinator and a fetcher killed (2 seeds) | 1.0138 | 1.0139 |

Two more holes showed in 40,000 fresh schedules of the independent check, both in a site of two, and both of a node that wakes from a freeze. A successor
read the beats that had waited in its socket, took them for new, and so believed that its copy of the accounts was a moment old: 1.50 times a file
(2385608718). Coordinators already distrusted what they read on waking, and now members do. And a founder that had been alone slept through the whole
life of another seed: 1.74 times (2385639468). After a freeze longer than `--dead-after` it now counts its seeds again, as it would after a restart.
I first blamed that one on a stale refusal, and dropping those changed nothing.
