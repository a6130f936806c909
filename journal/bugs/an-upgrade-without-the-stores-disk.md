# An upgrade without the store's disk turned additions into cache

Found by: an independent test of upgrades.

2027-01-09

**How it showed.** A folder of 0.1.0 was first started with an empty `store/`, as if its disk were not mounted. With the store back, its public additions were cache, and `gc` deleted them.

**The cause.** The folder's format is in the store. Without that the rest passed for new, and listings of absent files were swept. In formats 1 and 2 they are an addition's only record.

**The fix.** Such a folder is refused, with the two ways on. Later formats have `kept/`, and lost nothing in the same case.

**Cost.** An operator whose store is really lost at that moment must delete `catalog/`.

**The test.** `TestAnUpgradeWithoutTheStoresDiskLosesNoAddition`.
