# An upgrade left additions as cache

Found by: an independent test of upgrades.

2027-01-09

**How it showed.** After the upgrade from 0.1.0, the next `gc` removed the only copy of an addition. It took an `add` whose first file needed three seconds, and whose small files had lost their second names. A private addition needed only to have been pulled by its repository's name.

**The cause.** 0.1.0 has the same records for an addition that a machine made and one that it pulled. The conversion guessed: from dates and twins, and for private files from whether any origin listed them.

**The fix.** It does not guess, and keeps both. Folders that 0.2.0 has converted are looked at again, as they are raised to format 4. There, an addition with no record is kept if its largest file is older than the format file, which that conversion wrote. So what 0.2.0 pulled stays cache.

**Elsewhere.** Format 1 does not mark additions at all, and one that had also been published was taken for only that, so it went with its tag. Every listing with no origin
now counts, so such a machine keeps the published releases that it had until `rm` (`TestAnAdditionThatWasAlsoPublishedIsKept`).

**A mistake.** At first a folder of format 3 had to be converted before its node started, so a keeper on a full or read-only disk would have gone dark. It now starts as it is, keeps in memory
what it could not record, and tries again (`TestAFolderOfFormat3ServesFromADiskThatTakesNoWrites`).

**The cost.** A machine that had only pulled an addition under 0.1.0 keeps it too, until `rm`. So does one whose format file is beyond reading. 0.2.0 refuses a folder of format 4.

**What is left.** What 0.2.0 has evicted is gone. A folder that was copied without its times may not be recognised.

**The test.** `TestWhatMayHaveBeenAddedIsKept`, which replaces a test that demanded the guess; `TestAPrivateAdditionThatWasPulledIsKept`, `TestAnAdditionThatAnEarlierConversionLeftAsCacheIsKept`.
