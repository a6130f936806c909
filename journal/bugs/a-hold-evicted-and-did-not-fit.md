# A hold evicted cache, and did not fit

Found by: an independent test of kept files.

2027-01-09

**How it showed.** `path` of a release that had been delivered before evicted cache for one shard after another, and exited 6 all the same.

**The cause.** It counted all weights as links, where a pull asks the store which will be copies.

**The fix.** It asks too, as the recipient that it is, since a read-only mount may link what a plain hold may not.

**The test.** `TestAHoldWhoseCopiesCannotFitEvictsNothing`.
