# Cache starved the table of names

Found by: an independent test of the core.

2027-01-09

**How it showed.** Plain pulls had filled a site's disks. Another site published 1,200 tags, and every publish in the first then waited, because "the disks of the voters are full".

**The cause.** The table never asked for cache to be evicted.

**The fix.** A write that finds the disk full has room made for its backlog and a new reserve. Another goroutine does that, so the reserve still takes an `unpublish` meanwhile.

**The cost.** A machine whose table is full and that has no cache looks at its store every 10 s.

**The test.** `TestCacheIsEvictedForTheTable`.
