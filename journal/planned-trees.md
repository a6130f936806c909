# Planned trees

Machines that ask together for a warm release now take it along two planned trees, with cut-through on slow links. The mesh stays the base, and takes over at trouble.
The trees win clearly when machines are healthy, killed or frozen. **They lose to the pure mesh when an uplink is slow or askers come late**, because the hand-over has a price that I could not remove.

[The edge of a plan](the-edge-of-a-plan.md) has since replaced what this entry says of slow machines, late askers and holders.

Ratios are the worst wait over the floor. *Simulated* rows are those of `kettle-lab sim table broadcast --large`, one seed unless stated, and differences under 0.03 are noise.
"Mesh" is commit b7f46c20 with the same rows. *Real* means daemons in network namespaces, with token buckets that queue 100 ms.

## The problem

From one holder, every port must be full from the first moment to the last, so nobody can catch up. A mesh fills its links only once neighbours hold different pieces, and that
backlog is still there at the end. It cost 0.7 s of 8 at 10 GB, and 2.6 s of 6 with 96 pieces. The holder's rack also took the release back from outside.

Where rack links were thinner than ports, the holder's rack finished early, and its twelve machines then sent the same pieces out again and again: 1.9 times the floor on 249 racks of real
machines, and 2.2 on 60 simulated ones.

## The design

Even and odd pieces follow two trees. Members join in pairs, each an inner node of one tree and a leaf of the other, so everybody receives one copy and sends one. The same function
arranges the machines of a rack, and the racks of a site. A pair goes in above the shallowest leaves, so a newcomer moves at most two machines, and the plan needs no time to gather askers.

The mesh's links are opened as before, and stay idle. Files under 1 MiB use them throughout. So a plan only narrows whom a node asks, and ending it takes one message.

## What each step gained

| Step | Simulated, 96 pieces, six racks | Real, 84 pieces, five racks, floor 4.4 s |
|---|---|---|
| Mesh | 1.43 | 7.1 s |
| Trees, until the first machine finishes; then the mesh | 1.53 | |
| Trees to the end | 1.28 | |
| Both stripes on one connection out of the holder's rack | 1.31 | 6.9 s |
| Cut-through | 1.16 | 6.7 s |
| Children request ahead, and parents park the requests | 1.10 | 5.9 s |
| Leaves take pieces early too, but for one | 1.07 | 5.5 s |

At 10 GB and 10 Gbit/s, trees without cut-through gave 1.04, and requests ahead made that 1.03. Cut-through stops by itself there after a few pieces, since it hashes each byte twice.
Messages for each piece fell from 12.4 to 2.8.

**Cut-through alone did almost nothing on real sockets**, which the simulation did not foresee. A trace of every piece showed why:

| Second of the run | `Have` to the child, ms | `Request` to the first byte | Whole hop |
|---|---|---|---|
| 0 | 16 | 37 | 65 |
| 2 | 49 | 79 | 136 |
| 4 | 61 | 93 | 167 |

On a link that is always full, each hiccup leaves a queue that never drains. The `Have` waited in that queue, the `Request` in the opposite one, and the data in the first again.
A request that is already parked at the parent pays once.

Where the 5.9 s went: 0.2 s until the holder's rack had an asker and its first piece, 4.35 s for the holder to send one copy, and 1.3 s for eleven hops. The last machines were the deepest leaves of the deepest rack.

## Results

Simulated, from commits between 5c0bdc44 and 1c208dd3. Faults strike three machines, one of them the first to ask.

| 72 machines in six racks | 10 GB: mesh | Trees | 96 pieces: mesh | Trees |
|---|---|---|---|---|
| Healthy | 1.09 | **1.03** | 1.43 | **1.06** |
| No racks | 1.08 | **1.02** | 1.32 | **1.04** |
| Three holders | 1.10 | **1.04** | 1.36 | **1.06** |
| Killed | 1.09 | **1.05** | 1.45 | **1.16** |
| Coordinator killed | 1.12 | **1.06** | 1.40 | **1.16** |
| Frozen | **1.09** | 1.11 to 1.24 | 1.44 | **1.33** |
| Uplinks halve | **1.11** | 1.24 | **1.46** | 1.81 |
| Uplinks fall to a tenth | 1.41 | 1.24 to 1.47 | **1.46** | 2.00 |
| Uplinks at a tenth from the start | 1.66 | **1.38** | **1.50** | 1.94 |
| Ports fall to a tenth | **1.15** | 1.38 | **1.47** | 1.84 |
| Askers spread over half the floor | **1.22** | 1.33 | **1.44** | 1.65 |

Ranges are over those commits. In the frozen run of 1.24 the coordinator also stepped down, for a cause that I did not find.

The median of 60 racks behind thin links went from 2.18 to 1.07, and with two racks frozen from 2.10 to 1.38. 60 GB to 30 machines went from 1.05 to 1.02, and 400 machines on thin ports from 1.30 to 1.10.
A second engineer drew 280 small releases with one or two faults each. The trees were over 30% slower in 91 and faster in 18, for a mean of 3.2 s against 2.8, with no wrong byte or hang. That was before cancelled pulls were handled.

Real daemons on 14 cores of a shared machine, **one run each**: five racks of ten took 15.2 s on a floor of 13.2, and 5.5 s on a floor of 4.4. The mesh had taken 18.2 and 7.1 in an earlier measurement.
Twenty machines that ask over three seconds took 13.3 s, against 12.8. Those runs were of earlier commits. The last commit took 18.7 and 6.2 s at a load average over 200,
and with no idle core every plan ended within seconds. **Three alternating runs on an idle machine have yet to be made.**

## Wrong guesses

- **The mesh would be best for the tail.** It took 2.5 s over the last few pieces, through bids and slots. A finished machine now stays in the trees.
- **One connection for each stripe would do everywhere.** Where a link is the limit, TCP gives two connections unequal shares, and no link below has room for more than half.
  So both stripes share one connection out of the holder and out of its rack, and take turns on it. That costs two hops.
- **More connections are harmless.** A child with two took from its sibling, which then opened more. They are used only while one is eight pieces behind.
- **If all above a stalled member are alive, the plan is bad.** A stall travels down the tree, and so does its cure. The deepest members complained when all was well again.
- **A fixed 120 ms is enough for an answer.** Behind full queues healthy machines were removed and put back, up to 25 times. The wait now follows the slowest answer.
- **A tree can take in late askers**, which pass on the live pieces and fill their gaps afterwards. It works, but catching up looks like lag. 10 GB with askers spread over half the floor took 1.28,
  where the mesh takes 1.22. The plan now ends at an asker that comes after a sixteenth of the release.
- **A lag that keeps pace with the other stripe is harmless.** Behind a slow way into a rack both stripes are slow and only one lags. Wrong names of racks then took 33 s where the mesh took 15.
- **A parent can park any request.** A piece that was announced and then broken off may come only at the end. Three such requests filled a child's window, and stopped its stripe. Only real sockets showed it.
- **Opening upload slots afresh after a hand-over** would restart the mesh faster: 1.30 against 1.28 (commit a63c5227).

## A slow machine at the top

A tree is as slow as its slowest link, and a link shows that by lagging behind its parent's announcements. The holder's child cannot: everything is on offer from the start. Nor can the first link
out of the holder's rack, which may be the true limit. So one leaf waits for whole pieces, and says so if its port is mostly idle. The coordinator then puts other machines at the top, once.
If the first ones were the fault, they now lag where they are. If not, ports have time to spare, and members also trade inside their racks.

Not caught: a top that is slower than the rest by less than about half, and two slow machines that are put there in turn.

## Gateways that hoard

With three uplinks at a tenth the mesh took 1.41, and the median machine 1.08: one rack was late. A slow gateway brings its share in at full speed. Its mates then wait for all of that, since no piece
that a mate has is brought in again. The verdict on its uplink did not help, because it sends to two mates at once, and each sees a usual rate.

The gateway now watches the pieces that it has brought and not passed on. If two stay for a whole review, while its uplink is full and sends under half of what it receives, it says so, and the others bring them again.
After a hand-over that took 1.93 to 1.24. A rack whose only way in had an eighth of an uplink went from 8 times its floor to under 3.

## One exporter for a rack

On 2,987 real daemons the first trees ended at once, and the mesh took 2.2 times the floor again. Among so many, some member always lags. So the mesh needed its own cure: while few racks have a whole file, the coordinator
appoints one exporter in each, and the other copies decline outsiders. The exporter sends each piece once before it repeats any.

| Twelve holders behind one thin link | Simulated, floor 12.0 s | Real, floor 13.3 s, one run | Copies out of the rack, real |
|---|---|---|---|
| Before | 23.0 s | 28.5 s | 2.1 |
| One exporter, appointed within 0.5 s | 15.4 s | 20.9 s | 1.6 |
| Within 0.1 s, and the others break off | | 18.7 s | 1.3 |

## What stands in the way

- **The hand-over.** When three uplinks halve at 10 GB, a tree loses 0.3 s while the lag is confirmed. The mesh then runs at 75% for 2.5 s, since all neighbours hold the same pieces. The pure mesh paid for that
  difference at its start, and has nothing more to pay. A plan that survives slow uplinks needs their load spread thinly over many machines, and two stripes are too coarse for that.
- **One lagging link ends the plan for all.** A large site needs a way to move one machine or rack to the edge of the trees. The coordinator logs why each plan ended.
  On 2,987 real daemons the plan ended after 1.2 s, twice, because a machine in the holder's rack lagged; see [where the time goes](where-the-time-goes.md). That rack was racing at the speed of its cores, and held nobody up.
  The test for that, `farAhead`, wants one and a half times the next rack's pieces and 32 more, which the rack probably did not have yet.
- **Racks that nobody has named** are as before. A tree that ignores them crosses their links many times, lags, and ends.
