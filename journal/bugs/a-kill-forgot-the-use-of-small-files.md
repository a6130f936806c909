# A kill forgot the use of small files

Found by: an independent test of kept files.

2027-01-09

**How it showed.** After a kill, `gc --unused-for` removed small files that had been pulled seconds before.

**The cause.** Their last use was only in memory, until the index was next written.

**The fix.** Each use is appended to the index. Like that in a ledger, it is not synced.

**The cost.** One small write for each small file of a pull.

**The test.** `TestTheUseOfASmallFileOutlastsAKill`.
