# Leaving the window to TCP, and one definition of a slow uplink

2027-01-05

## The problem

On separate machines with ordinary packets, up to half of a site stopped uploading. A release took 1.9 times its floor, where
4c99ebf took 1.07. [The real range](the-real-range.md) reproduced it: 11 of 20 nodes were mute.

[Upload slots](upload-slots.md) sized each socket's send buffer from an estimate of the uplink. With a round trip in the path, the
buffer is the window. So a low estimate made a small window, which made a low sample, which confirmed the estimate. Six rules in
three packages then each concluded in their own way that the node was slow, and none ever tried it again.

The invariant that failed: **what a node has been seen to send is only a lower bound on its uplink**, unless nothing else can have
been the limit.

## The design

- The kernel sizes the window. Kettle bounds only what is *unsent* in a socket (`TCP_NOTSENT_LOWAT`), to one frame. That keeps messages
  from waiting behind data, which was the small buffer's purpose, and cannot limit throughput. A frame grows with the square root of the rate.
- Acknowledgements, rate messages and pacing are gone from the protocol. The kernel already knows what was delivered.
- There is no estimate of the downlink. A node times each supplier, and goes down to one only while all of them crawl.
- There is one verdict, in `swarm/uplink.go`. A node is slow only if, for a whole second, the kernel had data waiting for two neighbours
  that each usually get twice as much elsewhere. Neighbours and the coordinator hear the verdict and make none of their own.
- A slow node rests for five seconds and then takes any request for one. A verdict that is not confirmed for a minute ends.

Going back to 4c99ebf, which had no slots at all, was simpler still. But that is the code that collapsed with one holder and 400 askers.

## How many slots

With the window out of the way, the number of uploads at once became the limit. Simulated, worst wait over the floor:

| Slots | One holder, 60 askers staggered, 10 Gbit/s | `rollout` | `lone-holder`, a small release |
|---|---|---|---|
| 4 | 1.28 to 1.31 | 1.30 | 1.40 |
| 6 | | | 1.33 |
| 8, as in 8e39dce | 1.30 to 1.35 | 1.11 | 1.35 |
| 16 | 1.09 to 1.17 | 1.07 | |
| 24 | 1.08 to 1.11 | 1.045 | 1.62 |

No constant serves both. Few slots leave links idle between pieces. Many make each hop as long as that many pieces, which matters only in a
small release. The two losses balance near half the square root of the number of pieces, and 0b33f41 uses that, between 6 and 32.

Machines that asked late still took 1.3 to 1.56, because all their neighbours were as far behind. A node that is undersupplied now
seeks up to 16.

## What it gives

| Worst wait / floor | 7e69a4a | Now |
|---|---|---|
| Simulated: one holder, 60 askers, 10 Gbit/s | 2.1 to 3.8 | 1.06 to 1.085 |
| The same at 100 Gbit/s, with a floor of 1.2 s | 3.5 to 6.3 | 1.24 to 1.34 |
| Simulated sweep, the 50 quick draws: median; worst | 1.08; 4.63 | 1.011; 2.19, on a floor of 2.3 s |
| A late joiner on a slow link: origin bytes over size | 1.25 | 1.000 |
| Real processes, `busy-uplinks`; `rollout` | 1.2; 3.0 | 1.02; 1.05 |
| 25 separate machines, cold, packets of 1,500 bytes (4c99ebf: 1.014) | not run beside it | 1.012 to 1.015, once 1.076; nobody mute |

## What failed

These were tried only in the simulation, and not committed, since each failed the fault tests.

- **Slow nodes that never rest.** It is the simplest way to notice a recovery. With weak uploaders the site took 1.24 to 1.32, against
  1.03 to 1.045, because their own requests waited behind their uploads.
- **One slot to begin with.** One neighbour cannot show whose link is the slow one.
- **Counting only witnesses whose usual rate is known.** When weak machines are the first to ask, nobody has one.
- **Ending an unconfirmed verdict after 8 s.** A port of 10 Gbit/s that recovers uploads again in 4 to 6 s. One of 2.5 took 5 s to over a
  minute, and I blamed the verdict. With the short one it still took 5 to 34 s: it is gigabytes behind, with little that others lack.
- **Removing `risk` from the choice of file.** A site with small caches took 35.7 s in place of 18.5.

I also took `lone-holder`'s straggler for a matter of slots. In the new code it was one stuck supplier, which kept a crawling downlink
from taking another. What caused it in 7e69a4a I did not establish.

On separate machines the coordinator fetched second copies (1.248 times the release) of pieces that a proven uploader held, because that
member had once been deprioritised as a fetcher. A proven uplink now outweighs that.

## What a review and the benchmarks then found

- A receiver reported its suppliers' usual rate in decoded bytes, so deltas could make a healthy sender slow. It now counts bytes on the wire.
- Once all suppliers had crawled, the others went unasked for a minute. They are now tried again, one at a time.
- `slow-nodes` took 1.08 to 1.10, and the last machine was always the coordinator, which was spared from fetching. Never sparing it in a
  small site gave 1.025 and 1.037, but a simulated coordinator whose port failed then cost up to 1.17 in place of 1.01. So it fetches only
  when no asker keeps up with the origin. Three runs then took 1.057, 1.025 and 1.029.

## What it costs

Three rules of `lease` that served the old sweep are gone. The last spread leases over untried members to find a good uploader. Without it
the simulated `weak-uploaders` takes 1.037 to 1.048, where it took 1.031 to 1.045. The upload queue no longer favours neighbours
that are far behind. With more slots it is seldom used, and six simulated rows were as fast or faster without that rule.

Outside the real range the old rules were better. Medians in seconds, new and old: uplinks of 10 KB/s, 37 and 33; weak machines that ask
first, 18.4 and 16.0; small caches, 18.5 and 17.3; a throttled fetcher, 10.3 and 9.6. Their tests pass with the limits they had, narrowly.

## Naming a holder that is not slow

`status` named a holder only if it was slow, and that is judged against the origin's rate. With the hub at 4 MB/s, three machines waited a
minute for a holder at 1 MiB/s, and nobody was named in two runs of two. My other guess, that transfers in lockstep reset the sample, was
not needed to explain it. A node now also reports that its uplink has just been the limit. Only `status` uses that, and only for the
holder of a whole file.
