# `watch --skip` waited for a lost tag

Found by: an independent test of watchers and orders

**How it showed.** Both keepers of t2 were killed, and it never printed t3 or t4.

**Cause.** It looked for news only between downloads.

**Fix.** It listens throughout, and drops a download that has been stuck for 10 s if it may take another. A long check of whole files does not count as stuck. Without `--skip` it still waits, as it promises every tag.

**Elsewhere.** A first tag, and a commit of a branch, are dropped in the same way.

**Test.** `TestWhichTagsAreWatched`, "it skips a tag that is out of reach", and `TestWatchLeavesAStuckCommitForTheNext`.
