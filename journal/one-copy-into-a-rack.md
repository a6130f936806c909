# One copy into each rack

2027-01-08

## The problem

With real daemons, 5 to 22 copies entered each rack. From one holder, behind links oversubscribed 10 to 1, the wait was five times its
floor, with `--rack` or without. Every node had a neighbour outside, and the picker knew no racks.

Unless marked real, figures are simulated: `kettle-lab sim table racks-`, four racks of twelve at 10 Gbit/s, 2,400 pieces, seed 1. They are the worst wait over
the floor, and the most copies into a rack. Differences under 0.03 are noise.

## Who takes pieces from outside

I began from "every machine has a share, by hashing", and dropped it before building it. Shares need every machine to know who in its rack wants each
file, and that changes with every shard. A subnet may also have thousands. But only one copy has to enter, so one machine has the bandwidth for it. Four
*gateways* are few enough to be all neighbours, and to see each other's pieces. The coordinator appoints the first four that ask.

## How the gateways divide the work

| Design | 10:1, holder | 4:1, holder | Two racks of 40, holder |
|---|---|---|---|
| No racks in the picker (525308e) | 1.47, 1.73 | 1.07, 3.15 | 1.09, 4.16 |
| Shares, and the next may step in after 50 ms (e8ce7c08) | 1.26, 1.37 | 1.24, 1.63 | 1.16, 2.18 |
| **Shares, and a bid for any other piece** | 1.22, 1.02 | 1.12, 1.00 | 1.09, 1.01 |

The last row also has the steering of [wide releases](wide-releases.md), which is worth about 0.05 of its waits. Turns by the clock failed because a message
between busy machines takes about as long as a piece. I had blamed moved transfers, but a count showed that nearly every
repeated piece had been asked for with no promise in sight. A bid waits for answers, so it needs no guess at that time. Substitution by a fetcher
still caused 1.16 copies in a cold release, and 1.01 once it was forbidden across racks.

The rival was **a leader that deals out the pieces** (6fb3123, removed in 9f8fe25): the gateway with the lowest address grants each to the first that bids.
Means of three seeds, and the most copies:

| | Shares and bids | A leader |
|---|---|---|
| Cold | 1.07, 1.00 | 1.21, 1.07 |
| Cold, one gateway paused | 1.07, 1.04 | 1.20, 1.06 |
| Cold, all four paused | 1.07, 1.02 | 1.10, 1.04 |
| Holder | 1.17, 1.00 | 1.24, 1.03 |
| Holder, one paused | 1.27, 1.04 | 1.30, 1.13 |
| Holder, one throttled | 1.26, 1.03 | 1.28, 1.09 |
| Holder, all four killed | 1.32, 1.06 | 1.29, 1.15 |
| Holder, one rack at a fifth of a port | 1.15, 1.01 | 1.15, 1.03 |

With all four throttled, the leader's runs passed my limit of 100 s of real time; I did not find out why. Every piece costs it a round trip, and it saves only a
twentieth of the messages. It was not tuned. Shares stay.

## The rack in which a release starts

One copy in was not enough: the holder's rack sent two pieces in five again, while others had never left. Each row adds to the last.

| Change | 10:1 | 20 racks of 5 | 96 pieces, six racks |
|---|---|---|---|
| Before | 1.22 | 1.42 | 1.88 |
| Gateways steer others to the pieces of their share that have not left | 1.12 | 1.51 | 1.85 |
| Other racks are sent to the gateways, and rescued only when idle | | 1.19 | 1.88 (2.0 with askers apart) |
| The gateways share one node's slots for other racks | 1.17 (1.14 without) | | 1.83 |
| They tell each other what has left, and steer to all the rest | 1.11 | 1.19 | 1.74 |

Rescues had given the holder 54 neighbours in other racks, since every file that it had not begun to send looked starved.

The holder's rows with faults, above, were slow for another reason. Their victims ask first, and so reach the holder. Its own rack then waited for it to send
those pieces again, because only a `Busy` said that they had left. The bitfield now says so. That took all four killed from 1.32 to 1.10, and one paused from 1.27 to 1.13.
Replacing a lost gateway before the rack is idle gained nothing.

These gained 0.02 or less: priority for other racks in the upload queue, passing imported pieces on first, two, three or six gateways, and leases for gateways
first. A holder that serves only its mates lost 0.09. Four slots for gateways gained 0.08 with 96 pieces, and lost 0.02 with 2,400.

## Leases

A rack whose outgoing link is a tenth of a port took the site to 1.57, since its fetchers' pieces had second copies, but all inside. The coordinator now watches
whether a run leaves its rack: 1.16 over four seeds, and 1.09 once a gateway that is behind looks for eight neighbours outside.

## What it costs

A piece takes about twice as many hops, and there are half as many messages again. With 192 pieces and subnets that are no racks, real daemons took 15.2 s against 13.8.
With 2,400 pieces at 4:1 the simulation gives 1.09 against 1.07. Names that cut across the real racks are much worse than none: 51 s against 30.

Real daemons in six racks of twelve, from one holder at 10:1 with only 96 pieces, take 1.9 times the floor for 1.05 copies on average. The holder has sent
every piece once by the floor, and the rest is depth: about seven hops, each as long as six pieces.
