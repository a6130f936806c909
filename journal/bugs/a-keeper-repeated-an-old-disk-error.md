# A keeper repeated an old disk error

Found by: an independent test of the core.

2027-01-09

**How it showed.** A publish was repeated while the other disks were full for two seconds. Long after, `drain` exited 6 with that error.

**The cause.** The failure to save a proposal was kept as a fact about the whole copy. The proposal ended, so nothing was written again, and nothing cleared it.

**The fix.** The error belongs to the proposal, and only its publisher gets it. A failed promise or check is tried again every few seconds, so those errors pass by themselves.

**The test.** `TestAKeeperForgetsTheErrorOfAPublishThatHasEnded`.
