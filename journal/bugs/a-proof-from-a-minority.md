# A proof from a minority

Found by: the recorded check of the promises

**How it showed.** A machine that was cut off from its site pulled a file that it held from another, private repository, and took a sample of 256 KiB from the hub to prove that the second had it too.

**Cause.** A node that is cut off coordinates itself, and the coordinator gave out turns to prove without looking at its quorum.

**Fix.** It gives none while it may give no lease.

**Cost.** Such a pull waits for the cut to heal, and says so.

**Test.** `TestACoordinatorWithoutAQuorumGivesNoTurnToProve`.
