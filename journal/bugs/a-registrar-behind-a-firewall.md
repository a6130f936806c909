# A registrar behind a firewall

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** A firewall refused connections between the coordinator and the next in line. `publish` on the second exited 0, and a pull that began on the first just afterwards denied the tag, or took an older one for the latest.

**The cause.** Each was a registrar with a majority. A registrar answers from a head count for 250 ms. That was thought safe, because a publish waits twice as long for a member that is silent. But a refusal came at once.

**The fix.** If any member has missed a change, the registrar waits those 250 ms after a majority has saved it. A count for each lookup would also do, but a crowd of pulls would then keep every member busy with polls.

**The cost.** While a member does not answer, `publish` takes half a second longer, and `unpublish` and `drain` a quarter.

**Test.** `TestARegistrarThatRefusesConnectionsGivesNoOldAnswer`.
