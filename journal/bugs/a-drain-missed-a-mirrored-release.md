# A drain missed a release that it had under another name

Found by: an independent test of kept files.

2027-01-09

**How it showed.** A repository of the hub had been published, and both keepers were lost. The only copy was on a machine that had pulled it from the hub. `drain` exited 0 there.

**The cause.** The hub knows small files by their names in git, so that machine's listing did not match the tag's.

**The fix.** A whole public listing with the same identifier counts. Its files are linked under the release's keys, so that keepers can fetch them. Repair without a drain looks in the same way.

**What is left.** Files at other paths cannot be recognised, since a tag has only a hash of its list.

**The test.** `TestADrainHandsOverAReleaseThatItHasOnlyAsTheHubsRepository`.
