# The tables of packs were never read again

Found by: an independent test of b7b3db12, from the code.

**How it showed.** In review. A pack has its table twice, but neither `verify` nor the scrub read either. Decay in both, however far apart in time, would lose every file of the pack at the next start.

**The cause.** Both check files, and a table belongs to none.

**The fix.** Both now compare each table with the one in memory, and a pack with a bad one is written again. It costs two reads for each pack.

**Test.** `TestVerifyAndTheScrubWriteBadTablesAgain`.
