# Silence on a thin link is no alarm

2027-01-05

Under faults, a restarted node on 640 KiB/s lacked 35 MiB and took in 49, which failed the check of promise 4. Its own count showed no
refetch, so I counted every frame that each node received, and why it asked twice. Ten such nodes of `scenarios/audit/large/crashes.toml`
began 1.12 times the pieces that they stored. Of their 309 second requests, 255 were for a link that had been silent for a second, at a time when
the [rule for a choked link](neighbours.md#a-link-far-thinner-than-the-rest) was off.

That rule waited for most neighbours to have sealed. But a slow node falls behind while the release is still arriving, and its neighbours
are then far from done. What marks it out is that trade goes one way. The rule now also holds if most neighbours have eight pieces more than
eight times what they could take.

That does nothing where all links are thin, and there the waste was worse: 1.34 to 1.59 times. The deadline of one second was the only one in the
swarm that did not adapt. Now a link that was called stuck and then delivers makes it half as long again, up to five seconds, and each
piece that comes in time takes 1% off. TCP learns from its needless retransmissions in much the same way.

Worst wait over floor, with several runs at once on a shared machine:

| | `thin-links`: 4 of 40 nodes slow | `thin-swarm`: all 60 slow |
|---|---|---|
| As it was (`4a8892b`) | 1.15, 1.18, 1.21, 1.26 | 2.15, 2.22, 2.50, 2.58, 2.87 |
| Choked whenever trade goes one way | 1.07, 1.09, 1.14, 1.22 | 2.00, 2.30, 2.35, 2.38, 3.46 |
| And a deadline that learns | 1.08 to 1.24 in six | 1.81, 1.84, 1.86, 1.87 |
| And the deadline for a late piece grows with it | | 1.76, 1.77, 1.83, 1.87 |
| And no more neighbours while it is raised | | 1.72, 1.75, 1.75, 1.82 |
| The learning deadline, but a choked node asks twice like any other | 1.13 to 1.46 in six | |
| **The third row, with eight pieces of lead required (`dfb17b4`)** | 1.12, 1.12, 1.12, 1.16 | 1.71, 1.74, 1.78 |

The fourth and fifth rows gain too little for two more rules. The sixth was my hope of deleting one, and failed. These were a line or two each, and not committed.
The lead of eight pieces came last. Without it a healthy node that is one piece behind counts as straggling, and six runs under random faults were
up to 0.12 slower than before, and 0.03 on average. That may have been chance, but there is no reason to make such a node patient.

`even-links` (1.11 to 1.12) and `warm-200` (1.17 to 1.20) did not move. With the second row alone, the ten slow nodes of `crashes` began 1.01 times what they stored.
`thin-swarm` now wastes a tenth. The rest of its 1.7 is the [lag of some dozens of pieces](links-near-the-origins-rate.md), in a file of only 96.

## The coordinator that failed the same check

A restarted coordinator of 600 lacked 6 MiB and took in 23. I had guessed at its members' reports. In a repeat they came to 0.7 MiB,
and it got no piece twice. What it does receive is a thousand TLS handshakes, and hundreds of packets a second that are little but headers. The check allowed
for headers by a tenth of what the node said it had sent. It now takes them off by the kernel's count of packets, and allows less for the rest.
My first version also took off TLS's 22 bytes a packet, and a review found that too lenient: acknowledgements have none. Headers proved to be about half of a coordinator's excess.
[The record of the checks](first-independent-checks.md#on-one-machine) compares the two checks.
