# An unpublish that failed in vain

Found by: a tester of operations, on real daemons.

2027-01-06

**How it showed.** `unpublish` exited 6 on a full machine that kept nothing of the release, although the tag had ended.

**The cause.** It reported the failure of its own machine's save. But the result rests on a majority, in which a machine counts only if it could save.

**The fix.** That failure is only a warning in the log, and the save is tried again.

**The cost.** None.

**Test.** `TestAnUnpublishSucceedsOnAMachineThatCannotSaveIt`.
