# A read error turned an order's last version into cache

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** While a new version was on its way, the disk failed to read the old one for a moment. That was cache from then on.

**The cause.** Only a version that was whole at that instant could stand in for its successor.

**The fix.** One that has been whole does, unless it has given its room to a newer one.

**The test.** `TestAStandInOutlastsAnErrorOfTheDisk`.
