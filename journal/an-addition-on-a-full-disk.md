# An addition on a full disk

Found by: a tester of operations, on real daemons

**How it showed.** On a disk that the store had filled with the hub's files, `add` exited 6 and evicted nothing. A pull or a `publish` of the same bytes made room.

**Cause.** An addition was judged only against the quota.

**Fix.** It is now judged against the disk as [a publish](a-publish-that-evicts-in-vain.md) is, and evicts for the files that it has to copy. With `--url`, the file is
compared first, so that one which will be refused evicts nothing.

**Cost.** An addition can evict on a machine without a quota.

**Test.** `TestAnAdditionEvictsForTheDiskButNotInVain`.
