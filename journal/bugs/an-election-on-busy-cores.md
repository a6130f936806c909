# On busy cores, every member became a coordinator

Found by: runs with hundreds and thousands of real daemons.

2027-01-09

**How it showed.** 150 daemons on one core [took 80 s or more to agree](a-starved-coordinator.md). In a cold start of 10,000, [342 joined twice](../scale-for-0.2.md). And once, among 1,000 on busy cores,
[a publisher was out of touch](../names-on-raft.md) four minutes after its coordinator had fallen silent. The simulation shows all three symptoms once handshakes are made dear.

**The cause.** A search took a node that was slow to answer for a lost one, and asked the next, and then twice as many. With 100 members, 99 coordinated within four seconds, and each probed the rest.
In a cold start, the second and third seeds gave up on the first, whose queue held the whole crowd. They gathered 300 members, and then yielded.

**The fix.** Once four nodes ahead have accepted a connection and not answered, the search asks no more for a third of `--dead-after`, and 20 s at most. A seed with no roster does so after one,
since a first boot waits for that seed in any case.

| Simulated | Before | After |
|---|---|---|
| 100 members lose their coordinator; a handshake takes 30 ms | 11.3 s, 7,510 handshakes | 3.3 s, 747 |
| 60 ms | 94 s, 12,072 | 20 s, 1,128 |
| 100 ms | No end in 228 s | The same |
| 1,000 start at once, with handshakes ten times as dear | 1,358 joins | 1,015 |

That this kept the publisher out of touch is a guess. With 400 real daemons on four shared cores, a publish ended 4 to 7 s after the coordinator's silent loss, with the fix or without.

**What is left.** When the successor's queue is ten seconds long, the members do gather there. But it then resigns, probably to one of the three that led meanwhile, and all begin again. A rest of 10 s did no better.
I suspected that it took its late heartbeats for a weak uplink, but acknowledging them at once changed nothing.

**The cost.** If those four really are paused, the site has no coordinator for 20 s. They include all the replicas, so leases would wait for longer anyway.

**The tests.** `TestAnElectionOnBusyCoresMakesNoStormOfHandshakes` and `TestACrowdThatStartsAtOnceJoinsOnce`. `TestAnElectionEndsThoughItsHandshakesTakeTheSuccessorManySeconds` is expected to fail.
