# A failed pull left an earlier marker beside two revisions

Found by: an independent test of delivery into folders.

2027-01-10

**How it showed.** A pull failed halfway, and `_SUCCESS` of the earlier revision was still there. That took an `--include`, a revision with no marker yet, or markers that are named for their step.

**The cause.** Only the markers among the pull's own files were removed before the first change.

**The fix.** The markers in the folder's records of the same source are removed too. A pull deletes nothing that it was not asked for, so they come back once it has succeeded, unless `--prune` would remove them.

**The test.** `TestAnEarlierMarkerThatIsNotPulledIsAwayWhileTheFolderIsAMix`.
