# Files that parts shared were counted many times

Found by: an independent test of the core.

2027-01-09

**How it showed.** 128 ranks each published a shard and the same 800 small files. They exited 2, for "more than 100000 files".

**The cause.** The coordinator added up the parts' lists, and removed the repeats only at the end.

**The fix.** It keeps each path once, and the parts point to it. The limits on the files and on the bytes of their paths now apply to the release.

**Elsewhere.** The bound on all waiting parts counted repeats too, and would have made 1,100 such ranks wait for ever. It now counts what they take in memory.

**The test.** `TestAFileThatPartsShareCountsOnce`.
