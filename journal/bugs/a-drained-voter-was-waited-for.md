# Publishing waited for a drained voter

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** After a power cut one voter was slow to return. `drain` on another exited 0, so that was wiped, and the site then waited for it.

**The cause.** `drain` waited six seconds to lose its vote, and then exited 0 anyway.

**The fix.** It waits until `--timeout`, and says what the voters lack.

**Elsewhere.** A machine that believes it has no vote asks the voters too, since it may have been chosen a moment ago.

**The test.** `TestAVoterIsNotDrainedWhileItsSiteWaitsForAnother`.
