# Streams used up the descriptors

Found by: an independent test of b7b3db12.

**How it showed.** Under a limit of 1,024, a user's eight ranks raised code 5 on 64 shards. Root's sixteen left the daemon unable to open anything.

**The cause.** Each stream kept each stored file open from its first read to its `close`, outside any share but the user's.

**The fix.** All streams share a sixteenth of the limit. A file that has no copy under way makes way for another, and is opened again when it is next read. Opening it for every read would have read and hashed its list of pieces for each MiB.

**Test.** `TestEightRanksLoadMoreShardsThanTheDaemonHasDescriptors`.
