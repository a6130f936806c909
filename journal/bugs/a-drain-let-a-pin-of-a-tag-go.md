# A drain let the pin of a published tag go

Found by: an independent test of kept files.

2027-01-09

**How it showed.** An operator pinned a run's best step, so that it would outlast `--keep`. `drain` exited 0 there, and the next publish removed the last copies.

**The cause.** `drain` passed over pins and additions whose files two keepers had. Those copies end with the tag.

**The fix.** Every pin and addition stops a drain.

**The test.** `TestADrainFailsWhileAnythingIsPinnedOrAdded` and `TestADrainFailsForAPinnedFileThatOthersKeep`, which replace two tests that demanded the exception.
