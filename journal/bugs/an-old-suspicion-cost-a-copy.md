# An old suspicion cost a copy

Found by: an independent attempt to break the fixes for waits.

**How it showed.** A pull timed out while it was cut off from the only holder. After a quiet while, a second cut of a few seconds had a whole file fetched again. No release had this.

**The cause.** [The fix for a wait that began again](the-wait-for-a-suspect-began-again.md) timed a suspect from the first wait on, also while nothing was asked of it.

**The fix.** Only the time counts in which a wanted piece is to be had from nobody else.

**Other places checked.** Paused and stalled holders have the same clock. An asker's own timer already left such gaps out. A suspect that has been waited for in full stays given up until it gives a piece or the suspicion expires, and has three seconds for each file.

**The tests.** `TestASuspectIsTimedOnlyWhileItIsWaitedFor`.
