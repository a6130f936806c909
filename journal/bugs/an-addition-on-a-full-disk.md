# An addition on a full disk

Found by: a tester of operations, on real daemons

**How it showed.** On a disk that the store had filled with the hub's files, `add` exited 6 and evicted nothing. A pull or a `publish` of the same bytes made room.

**Cause.** An addition was judged only against the quota.

**Fix.** It is now judged against the disk as [a publish](a-publish-that-evicts-in-vain.md) is, and evicts for the files that it has to copy. With `--url`, the file is
compared first, so that one which will be refused evicts nothing.

**What it broke.** A tester showed that adding stored files again evicted a last copy, for a temporary copy. Such a file is now hashed in place. So did a folder with a growing
log, which was then refused, and a publish under a taken tag. Both are now looked for before anything is evicted.

**Cost.** An addition can evict on a machine without a quota. If it has to, and a file was written in the last second, it waits out that second. A file that changes only later
still costs the eviction, as an interrupted command does.

**Tests.** `TestAnAdditionEvictsForTheDiskButNotInVain`, `TestAnAdditionThatIsStoredOrWillBeRefusedEvictsNothing` and `TestAFileThatIsStillBeingWrittenEvictsNothing`.

Room was at first made for a file's bytes, and [not for its ledgers](no-room-for-a-ledger.md).
