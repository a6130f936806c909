# A firewalled helper stalled a machine without internet

Found by: an independent test of stalls and the origin bound.

**How it showed.** A machine pulled through four others, one of which dropped incoming connections. Files stopped, whatever `--give-up-after` was.

**The cause.** Helpers fetch no more while an eighth of a file is only in caches, and the cache that nobody could reach counted. A suspect was left out only once every piece had been fetched. Each waited for the other.

**The fix.** A suspect's cache is left out as soon as it has pieces that nobody else has. It gets no more leases, and is the last choice for other files.

**Other places checked.** A suspect's disk blocks nothing, so fresh pieces still go first there. Suspects count toward the most helpers that a file may have, so an asker that reaches nobody does not draw in the whole site.

**The tests.** `TestAHelperThatNobodyReachesIsFetchedAround`.
