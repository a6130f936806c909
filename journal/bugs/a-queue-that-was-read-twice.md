# A holder crashed on a queue that it read twice

Found by: an independent test of the swarm at its limits.

2027-01-10

**How it showed.** A daemon that sent small files to a healthy machine and to one with a slow uplink died of a nil pointer, after 26 to 55 s.

**The cause.** `Swarm.invite` asked whether any neighbour may be invited, and then asked which. Both read `Link.Queued`, which the link's writer changes meanwhile.
A queued small file takes part of a slot, and a link between two files takes a whole one. So when the file left, the slow neighbour had to yield, and the second question had no answer.

**The fix.** The loop ends if nobody is next. I read every other use of `Queued`, `Progress`, `Delivery` and `ReadStalled` in the decision code. Each reads once, or uses two readings only in sums, where a stale one costs a moment.
Reading every queue once for each `Flush` was the other option. A request that is served in the same turn must see the bytes that the last one queued, so the copy would have needed its own bookkeeping.

**The test.** `TestAQueueMayDrainAtAnyMomentOfAFlush` empties the queue before each of the call's readings in turn. The simulation still moves no queue within a call.
