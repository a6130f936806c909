# A voter took eleven seconds to stop

Found by: the recorded check.

2027-01-09

**How it showed.** A daemon got SIGTERM while its endpoint had clients and the other five were paused. It took 11.1 s to stop, where ten are promised.

**The cause.** Three waits ran in a row: up to 5 s for the endpoint's clients, 4 s for another machine to take its vote on names, and at least 4 s for somebody to hear its goodbye.

**The fix.** The vote is handed over from the signal on, beside the first wait. The sum is now 9 s.

**Elsewhere.** The goodbye's own limit counted from the signal already. A write that the disk holds up still holds up a stop.

**The cost.** None.

**The test.** `TestAVoteIsHandedOverWhileTheDaemonsCallersFinish`.
