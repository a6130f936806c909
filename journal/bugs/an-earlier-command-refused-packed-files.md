# An earlier command refused packed files

Found by: an independent test of b7b3db12.

**How it showed.** A pull of many small files that ran through the upgrade ended with exit 8: "the node's copy was changed from outside".

**The cause.** A packed file is handed over as a file in memory, which had the present date. Earlier commands compare that with the record's.

**The fix.** The file in memory gets its pack's date.

**Test.** `TestAnOpenedFileHasTheDateOfItsRecord`.
