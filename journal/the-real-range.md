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
file from the origin. So that schedule passes by its timing, and not because a rule protects it.

## How long it takes

About three quarters of the time is the nodes' own code, at about 80 µs for each piece received. One run cannot use several cores and
stay exact. So `sim table` uses three shards, the fewest with 1,500 pieces, and takes 55 s on eight cores without the rows of 600
askers. A first version with twelve shards took 200 s for one row.
