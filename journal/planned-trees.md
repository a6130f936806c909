# Planned trees

Machines that ask together for a warm release now take it along two planned trees, with cut-through on slow links. The mesh stays the base, and takes over at trouble.
The trees win clearly when machines are healthy, killed or frozen. **They lose to the pure mesh when an uplink is slow or askers come late**, because the hand-over has a price that I could not remove.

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

See the table in the next revision of this entry.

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

## What stands in the way

- **The hand-over.** When three uplinks halve at 10 GB, a tree loses 0.3 s while the lag is confirmed. The mesh then runs at 75% for 2.5 s, since all neighbours hold the same pieces. The pure mesh paid for that
  difference at its start, and has nothing more to pay. A plan that survives slow uplinks needs their load spread thinly over many machines, and two stripes are too coarse for that.
- **The mesh still sends pieces out of a thin rack many times.** A plan avoids that, but a plan that ends falls back to it.
- **Racks that nobody has named** are as before. A tree that ignores them crosses their links many times, lags, and ends.
