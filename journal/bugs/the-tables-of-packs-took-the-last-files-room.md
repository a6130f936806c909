# The tables of packs took the room of the last files

Found by: CI, where `TestAPullOfManyFilesEvictsOnlyAFewTimes` failed in about 5 of 60 runs under load.

**How it showed.** A release that fitted the quota exactly could be refused its last files, or evict again and again.

**The cause.** The quota counts an unfinished pack with its tables, and the check that a release fits did not.

**The fix.** A pull uses packs only if their tables fit too. One that fits within about 1% therefore goes file by file.

**Test.** `TestAPullOfManyFilesEvictsOnlyAFewTimes`.
