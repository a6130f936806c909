# A full disk locked both releases out

Found by: an independent test of upgrades.

2027-01-09

**How it showed.** On a full disk whose cache was all delivered, 0.2.0 could not convert the folder, and 0.1.0 now refused it. So not even `rm` could make room.

**The cause.** The format was raised first, and the records that need room were written afterwards.

**The fix.** Those are now written first, beside the old ones. Only then is the format raised, and only after that does anything old go, the ledgers of small files included. The steps that follow do without room.

**Tried first.** On paper, a file that reserves the room. It needs an estimate, and whatever has filled the disk can take the room back.

**The test.** `TestAConversionThatFindsNoRoomLeavesTheFolderToItsRelease`.
