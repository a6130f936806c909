# A page with nothing to evict

Found by: a tester, on real daemons.

**How it showed.** A disk was full, and nothing on it could be evicted. The endpoint gave 507 for a pinned file by its branch, and served it by its commit.

**The cause.** A download by a branch is [recorded first](no-room-for-a-page.md), so that no resume joins two versions. There was no room for that record.

**Still open.** To serve without a record would risk a wrong file. Room could be set aside for records, which has not been tried.

**The test.** `TestTheEndpointServesABranchThoughNothingCanBeEvicted` is expected to fail.
