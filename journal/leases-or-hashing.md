# Leases against hash ownership

4 January 2027

Leases need a coordinator, an election and accounts that survive it: most of the core. The cheap
alternative needs none of that. Each node hashes every piece against the wanters in its own view, and
fetches the pieces that it wins. We built it in the simulation (commit 83ddcbf, removed in 625fa70) and ran
both on the same schedules, with the same swarm passing pieces on.

The rival was flattered. Its views cost no messages, a wish reached them all in 250 ms, and each node knew
at once what everyone in its view held. It has one setting: how long a silent node stays in the view. We
tried 1.1 s, which is when a coordinator starts to work around one, and `--dead-after`.

Simulated: 20 nodes, 256 MiB at 25 MiB/s. Each cell is the worst healthy wait over the floor, then origin
bytes over size, the worst of five seeds.

| Fault | Leases | Hashing, 1.1 s | Hashing, 60 s |
|---|---|---|---|
| None | 1.01, 1.000 | 1.04, 1.004 | 1.04, 1.004 |
| Three fetchers killed at 50% | 1.02, 1.004 | 1.05, 1.011 | 1.05, 1.011 |
| Three fetchers frozen at 97% | 1.11, 1.005 | 1.14, 1.010 | 6.89, 1.010 |
| Three fetchers throttled at 50%, for 100 s | 1.05, 1.004 | 10.48, 1.004 | 10.48, 1.004 |
| Eight nodes split off at 25%, for 30 s | 3.86, 1.041 | 1.79, 1.756 | 3.32, 1.004 |

And 2,000 random schedules of one site, in which `--dead-after` is 15 s:

| | Leases | Hashing, 1.1 s | Hashing, 15 s |
|---|---|---|---|
| Schedules that break the origin bound | 0 | 543 | 288 |
| Costliest file's origin bytes over size, median | 1.04 | 1.23 | 1.17 |
| Worst healthy wait: median, p90, p99 | 10.5, 31.1, 75.9 s | 10.2, 27.9, 71.1 s | 12.4, 30.8, 74.6 s |

Hashing is as good in health and when nodes die outright, and with a short timeout it is a little faster
on random faults. It buys that with bytes that it cannot count: no setting keeps the bound. And a slow node
stays in every view, so everyone waits for its share. To take the share away, the others must agree that
it is slow and on who pays, which is a lease. We keep leases.

Their worst cell is not typical, but it is real. In that seed the coordinator and all three successors were
among the eight, so the majority could not know what had been fetched, and waited out the split. Of 60
seeds, two went that way; in the other 58 the majority finished in 10 to 13 s.
