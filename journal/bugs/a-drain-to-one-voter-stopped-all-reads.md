# A drain to one voter stopped all reads

Found by: an independent test of the core.

2027-01-09

**How it showed.** Two machines of three were drained. In 4 of about 30 fleets, the second drain never ended, nor did any later `publish`, and unknown tags exited 5 in every site. `status` had no warning.

**The cause.** The leader confirms reads in rounds, one at a time. The Raft library ends a round only when another voter answers a heartbeat. If the last other voter left during a round, none ever did.

**The fix.** A leader that finds itself the only voter begins the round again, which the library then ends at once.

**Elsewhere.** With any other voter left, heartbeats repeat the round. A new term has a new state, and askers repeat their requests. The library itself commits the entries that a smaller group makes due.

**The test.** `TestReadsOutlastADrainThatLeavesOneVoter`.
