# A keeper's record made no room

Found by: an independent test of the core.

2027-01-09

**How it showed.** On full disks with plenty of cache, publishing files that the machines had already exited 6, while new files succeeded. A lost copy was not replaced there, and an order stayed failed.

**The cause.** Room was made only for the files. Proposals, promises and the records of orders relied on what that left over.

**The fix.** All three evict cache if their write finds no room. So does [the table](cache-starved-the-table-of-names.md).

**The test.** `TestAKeeperEvictsCacheForItsRecords`, `TestAnOrderEvictsCacheForItsRecord`.
