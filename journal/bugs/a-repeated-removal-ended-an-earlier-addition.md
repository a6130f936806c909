# A repeated removal ended an earlier addition

Found by: an independent test of the fix.

2027-01-09

**How it showed.** 0.2.0 added a file. After the upgrade, a folder of only that file was added, and removed twice. The second `rm` deleted the file's only copy.

**The cause.** The old record does not say which of the two was added, so either identifier ended it once the new record had gone.

**The fix.** Before `rm` ends the new record, it gives the old one the other identifier. Nothing else ends additions by name.

**The cost.** That `rm` needs room for a record. If the same thing was added again, `rm` leaves the other identifier, which `ls` shows and a second `rm` ends. The two histories look alike, so freeing it at once would lose the other's data.

**The test.** `TestARepeatedRemovalEndsNoAdditionOfAnEarlierRelease`.
