# A deposed coordinator rewrote an order's versions

Found by: an independent test of the core.

2027-01-10

**How it showed.** An order kept the newest two commits of a branch. The coordinator was cut off while two commits landed. When it returned, every machine kept the first and the third, and the second became cache.

**The cause.** The record of what a site has seen is a whole list, and the latest record wins. The old coordinator built one from its old table.

**The fix.** A list with earlier versions is written only after the table has caught up with the site. A set of sightings that only grows would need no wait, but it is a new record, which the last release could not read.

**What it costs.** While the voters have no quorum, an order with `--newest 2` or more takes no new commit, and `keep` says so. An order for one version goes on.

**The test.** `TestACoordinatorThatMayHaveBeenReplacedRewritesNoListOfVersions`.
