# Seeds that were only expected

Found by: somebody who worked on the fixes; who it was is not recorded.

**How it showed.** After a power cut, one of three seeds came back first with an empty disk. Although `--bootstrap-expect` was 3, it used the
origin alone and said that a published name did not exist.

**The cause.** A first boot's roster starts as the seeds, and the setting was compared with its size. Seeds that refused connections had no
vote, but were counted.

**The fix.** Only members that have joined, or that some roster lists, count. A first boot now waits until that many have really started.

**Test.** `TestSeedsThatHaveNotAnsweredDoNotMeetBootstrapExpect`.
