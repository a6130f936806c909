# Damaged pins

Found by: the independent review of 068da50.

**How it showed.** With a damaged or older record of pins every command said to delete it and pin again. A pull between the
two steps evicted the only copy of a release.

**Cause.** There was one copy of the record, and no way to replace it without a moment at which nothing was pinned.

**Fix.** The record is on the disk twice, as `pins` and `pins.copy`. Either is enough, and the daemon restores the other from
memory within 30 seconds. Records of older builds are read.

If both are damaged, nothing is removed and `status` warns. The next `pin` replaces the record in one step, and adds a pin
named `lost-pins` with every stored file, since the operator may need several commands to pin everything again. `kettle unpin
lost-pins` ends that.

**Cost.** A second file in the data folder.

**Tests.** `TestOneDamagedCopyOfThePinsDoesNoHarm`, `TestLostPinsKeepEverythingUntilTheOperatorIsDone`,
`TestDamagedPinsStopAllRemoval`.
