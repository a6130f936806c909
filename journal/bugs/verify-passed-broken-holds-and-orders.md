# Verify passed broken holds and orders

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** `verify` exited 0 although a held folder had bad bytes, also after the repair that it had advised. So it did when the weights of an order had gone.

**The cause.** It read only the store, and took a missing file for damage only if it was pinned, added or published.

**The fix.** It reads each held file that is not the store's own inode. An ordered version that has been whole must still be so, unless it has given its room to a newer one.

**What is left.** The reader in the background reads the store's files of a hold, and not its copies. Each `path` and `run` checks them all.

**The test.** `TestVerifyReadsTheCopiesInHeldFolders`, `TestVerifyFindsThatAnOrderedFileHasGone`.
