# The wait for a suspect began again with each file and pull

Found by: an independent test of stalls and the origin bound.

**How it showed.** A firewalled machine was the only holder of a release. A pull of 400 files waited `--give-up-after` for each window of files, and pulls with a shorter `--timeout` never succeeded.

**The cause.** The wait was timed on the file, and forgotten when nobody wanted that.

**The fix.** It is [timed on the suspicion](../waits-measure-progress.md), which ends when the suspect gives a piece. Each file still leaves it three seconds to do so.

**Other places checked.** Pulls shorter than `--dead-after` never even made a suspect, and their waits now add up. Paused holders are now timed in the same way. The old clock also ran on when one suspicion ended and another began, which gave a holder up too soon.

**The tests.** `TestTheWaitForASuspectOutlastsPullsAndFiles`, `TestBriefPullsAddUpToASuspicion` and `TestASuspectThatHasSuppliedAPieceIsWaitedForAfresh`.
