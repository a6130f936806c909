# A second upgrade shrank a pin

Found by: an independent test of upgrades.

2027-01-09

**How it showed.** An operator went back to 0.1.0 by unpacking a backup over the data folder, pulled and pinned the rest of a release, and upgraded again. `gc` then removed the weights.

**The cause.** The conversion skipped a release that had an entry already, and the first conversion had left one.

**The fix.** The entry gets the files of both. That holds for additions and `lost-pins` too.

**Elsewhere.** The table of names was merged already, and holds are written anew.

**The test.** `TestASecondUpgradeKeepsWhatWasPinnedInBetween`.
