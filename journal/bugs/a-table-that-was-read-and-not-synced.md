# A table that could not be synced counted as saved

Found by: an independent reading of the code.

2027-01-09

**How it showed.** Only in a test. A daemon is killed before its sync, and the next one's sync fails. That one then vouches for records which a power cut would take.

**The cause.** The error of the sync at the start was dropped, so that a read-only disk could still give its records.

**The fix.** It still gives them, but they count as unsaved, and the whole table is written again.

**Elsewhere.** The other syncs of the table return their errors.

**The test.** `TestWhatCannotBeSyncedAtTheStartIsReadAndNotCalledSaved`, `TestATableThatCouldNotBeSyncedAtTheStartIsWrittenAgain`.
