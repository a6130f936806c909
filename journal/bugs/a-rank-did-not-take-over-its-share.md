# A rank's machine did not take over its share

Found by: an independent test of published names.

2027-01-10

**How it showed.** Both keepers of a share were lost. The spot machine that had published that part still had the files, but nothing was copied, and `drain` exited 0 there.

**The cause.** A publisher saved the list of files only if its own files were the whole release. Without the list, a machine cannot tell that it has a share.

**The fix.** Every part's machine saves the whole list when its command succeeds. Having members fetch the list of each release without a keeper would fail when all keepers are lost, and would be thousands of searches while a site is cut off.

**What it costs.** Each rank writes the whole list once.

**The test.** `TestARanksMachineTakesOverItsShare`.
