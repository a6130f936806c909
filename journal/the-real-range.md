# Making the simulation and the lab true to real sites

On separate machines with ordinary packets, 7e69a4a left up to half of a site's uplinks unused, and no test of ours showed it.
The lab had no round trip inside a site. In the simulation a socket's window cost nothing: 8 KiB filled a link of any rate.
The sweep scaled rates down to 10 KB/s and releases to 100 pieces, which no user has.

## The model of a socket

Each step was compared with two workloads on real processes, of 24 nodes and 1,530 pieces. In `busy-uplinks` the links are 1.3
times the origin's rate; `rollout` starts at one holder. To have a second point of comparison, a trial change of seven lines
opened the first window wider and bounded the requests on a link. Figures are the worst wait over the floor, and the mute
machines in brackets. Those of real processes were measured earlier, with another runner.

| Model | `busy-uplinks` | `rollout` | `busy-uplinks`, changed | `rollout`, changed |
|---|---|---|---|---|
| Real processes | 1.17 to 1.23 (4 to 7) | 2.99 (16) | 1.03 to 1.09 | 1.28 (1) |
| A window costs a round trip | 2.13 (11) | 3.58 (17) | 1.43 | 1.61 |
| And jitter of 1 ms at most | not run | not run | 1.38 to 1.40 | 1.58 to 1.61 |
| And turns of 4 ms on a link, not 40 | not run | not run | 1.06 to 1.16 | 1.30 to 1.33 |
| And messages wait in the send buffer | 1.37, 1.57 (6, 9) | 2.96, 3.36 (16, 17) | 1.13, 1.15 | 1.49, 1.55 |

The first guess for the gap was jitter, and it was wrong. With turns of 40 ms a whole piece crossed a link at once, and every
request waited behind whole pieces of other connections.

Short turns alone would make a large window free, since little of it would ever be queued. So the last step was kept, although it
makes the simulation harsher than real sockets by about a tenth on these workloads: a design that buries its requests in its
sockets must not pass here. It estimates the wait from the pace of the last burst. Slow start and loss are left out.

Under the final model all the tests of `lab/sim` pass unchanged. Under the first step alone, schedule 1954 took 1.40 times a
file from the origin. So that schedule passes by its timing or its victims, and not because a rule protects it. A search of 6,000
more schedules found no failure.

## How long it takes

About three quarters of the time is the nodes' own code, at about 80 µs for each piece received. One run cannot use several cores and
stay exact. So `sim table` uses three shards, the fewest with 1,500 pieces, and takes 55 s on eight cores without the rows of 600
askers. A first version with twelve shards took 200 s for one row.

## What 7e69a4a does in it

One seed each. Where a cell has a range, it covers asking at once and staggered, with and without sick ports.

| Simulated | Worst wait / floor | Also |
|---|---|---|
| One holder, 60 askers, 10 Gbit/s | 2.32 to 3.82 | 22 to 43 mute |
| The same at 100 Gbit/s, with a floor of 1.2 s | 4.05 to 6.33 | 8 to 21 mute |
| One holder, 600 askers, 10 Gbit/s: at once; staggered with sick ports | 2.12; 3.14 | 222; 324 mute. They take 4 and 8 minutes to simulate. |
| Cold, 60 askers; 600 askers | 1.002 to 1.006; 1.014 | About half are mute, which spare capacity hides |
| A port falls to 100 Mbit/s for 15 s | 1.003 to 1.05 for the others | It never uploads again, in three rows of four |
| A small release behind three large ones | 1.69 | |
| Thirty equal releases | 1.000 | The mean wait is 0.83 of the last |
| A late joiner on a slow link | 1.003 | 1.25 times the release from the origin |

A falling port was reported to cost the others 1.7 times their floor. Of 80 variations here, the worst cost 1.25.

The lab of real processes now delays packets inside a site, through one TUN device for each node. A pair of devices in place of
each node's link would have carried every packet twice, and delayed the hub's too. It was not built. One run each:

| Scenario | Worst wait / floor | Also |
|---|---|---|
| `little-to-spare` | 1.81 | 11 of 20 mute |
| `starts-at-one-holder` | 2.82 | 13 of 19 mute |
| `small-release-first` | 2.08 | |
| `port-falls-and-recovers` | 1.02 | The port does not upload again |

Floors give overlapping releases equal shares of the origin link, which would let a small one wait. Changing that for all would
have changed every earlier figure of `busy-week`, so an ask is marked `urgent` instead.

## The sweep

A draw is now made at real size, and scaled down only to run on real processes. The simulation's own random draws of unequal links
were removed, so there is one set. The old sweep had a median of 1.27 on 472fcfe, set by its nodes with 1% of the upload. Its data went with it.

| Draw | 1 | 16 | 43 | 46 |
|---|---|---|---|---|
| Real processes, scaled down | 1.03 | 1.36 | 1.05 | 1.47 |
| Simulated, at real size | 1.004 | 1.44 | 1.004 | 1.61 |

Of the 50 draws that are quick to simulate, the median took 1.08 and the worst 4.63. Six larger ones took 1.01, 1.04, 1.34, 1.58, 1.99 and 3.57.
One of 1,000 nodes, which starts cold, took 1.002. The other three of that size were not run to their end.
