# A copy without its empty file

Found by: a tester of operations, on real daemons.

2027-01-06

**How it showed.** A machine had downloaded a published release through its endpoint, and both keepers were then lost. It did not become a keeper, and `drain` exited 0 on it, so the release was gone.

**The cause.** The release had an empty file, which the endpoint sends without storing it. The search of the cache asked for every file to be stored.

**The fix.** It leaves out empty files, which any machine can make.

**The cost.** None.

**Test.** `TestADrainHandsOverADownloadedCopyThatHasAnEmptyFile`.
