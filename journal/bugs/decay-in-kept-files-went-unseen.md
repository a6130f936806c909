# Decay in kept files went unseen

Found by: a recorded run with failing disks.

2027-01-09

**How it showed.** A standing order counted a machine as done although its files had decayed, until a delivery or `verify` read them. A pin or an addition gave no warning either.

**The cause.** Only published copies were ever read again.

**The fix.** One reader hashes all kept files: at the start, at least weekly, and soon after any error of the disk. A bad file stops counting, so an order fetches it again. `status` warns of a pin as of an addition.

**Tried first.** The first reading came a minute after the start, to spare a machine that is booting. In a recorded run, a disk was damaged while its machine was off, and an order still counted it 35 seconds later.

**What is left.** Decay is unseen until the next reading.

**The cost.** A thousandth of the disk's time, and one reading for each start.

**The test.** `TestKeptFilesAreReadEachWeekAndCacheIsNot`, `TestAnErrorOfTheDiskHasAllKeptFilesRead`.
