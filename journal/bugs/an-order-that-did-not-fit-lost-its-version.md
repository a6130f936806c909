# An order that did not fit lost its last version

Found by: an independent test of the core.

2027-01-09

**How it showed.** Another program filled the disk, and a new version was pushed. It did not fit, and the old one was evicted all the same.

**The cause.** While the new version asked for room, the old one was cache for everybody. The sweep that keeps the disk's margin could come in that moment.

**The fix.** The old version stays kept. The request for room names it as one that this request alone may evict, if that makes it fit.

**The test.** `TestAnOldVersionStaysKeptUntilItsSuccessorIsWholeOrNeedsTheRoom`, whose store now checks that, and `TestAnOrderedReleaseYieldsOnlyToTheRequestThatNamesIt`.
