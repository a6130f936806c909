# Verify skipped the equal files of a hold

Found by: an independent test of the fix.

2027-01-09

**How it showed.** `verify` exited 0 with a held file damaged, if a later path had the same content.

**The cause.** A hold's record had one path for each content.

**The fix.** It has the others too. An earlier hold gains them at its next `path` or `run`, which already check every path.

**The test.** `TestVerifyReadsEachOfTheEqualFilesOfAHold`.
