# A clean stop that left a tie

Found by: a tester of the fixes to the core, on real daemons

**How it showed.** One machine of seven lost power. Within a minute the other six were stopped cleanly, and started again. The site then stayed off the origin for good: "only 1 of the site's 2 nodes can be reached".

**Cause.** A goodbye takes the votes of as many absent members as the survivors need, and it counted on the coordinator's winning a tie. So the last voters were the coordinator and the absent machine. After a restart
nobody wins a tie, and the other five had no vote.

**Fix.** A goodbye leaves the survivors a strict majority, as the coordinator's own already did.

**What is left.** A member counts as present for 1.1 s after it is lost, so goodbyes in that time leave it its vote. That was [cured later](a-deciding-vote-for-a-lost-machine.md).

**Cost.** None. The absent member votes again when it is back.

**Test.** `TestASiteThatIsStoppedWhileAMachineIsOffStartsAgain`.
