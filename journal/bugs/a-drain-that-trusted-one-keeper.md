# A drain that trusted one keeper

Found by: a tester of operations, on real daemons.

2027-01-06

**How it showed.** One keeper had died, and the other had a flipped bit. A third machine had pulled the release, and `drain` exited 0 on it. Once that was off, a piece was gone for good.

**The cause.** A release that was only pulled counted as safe if a single keeper said that its copy was whole. Nothing was hashed.

**The fix.** With fewer than two whole keepers it is handed over like a kept one. Two other machines then hash their copies, and repair them from this one. A tester of that fix found the same with a machine that had pulled only the weights.
So beside a single keeper, or one that is repairing its copy, any stored file of the release is enough.

**The cost.** The drain waits for a second keeper, as it does on a keeper.

**Test.** `TestADrainHandsOverAPulledCopyThatHasOnlyOneKeeper`, `TestAKeeperUnderRepairDependsOnWhoeverHasAPart` and `TestADrainHandsOverAReleaseOfWhichItHasAPart`.
