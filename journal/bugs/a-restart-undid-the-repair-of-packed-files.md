# A restart undid the repair of packed files

Found by: an independent test of b7b3db12.

**How it showed.** A later version repaired some decayed files, and `pin` and `verify` passed. After a restart, half of them were bad again.

**The cause.** Two packs had the file, and a start took whichever the directory listed first.

**The fix.** [A row is a copy](../a-row-is-a-copy.md): a check that fails tries the file's other rows, and the bad row is dropped once the good one has been read from the disk. It costs a repacking.

**Tests.** `TestARepairOutlastsARestart` and `TestASpareRowStandsInForDataThatHasGoneBad`.
