# A path without its record

Found by: a tester of damaged data folders, on real daemons

**How it showed.** Somebody deleted a hold's `.record`. At the daemon's next start, the folder that `kettle path` had printed was removed,
although its time had not run out.

**Cause.** The record was written last, so its absence was the only sign of a hold that a crash had left unfinished.

**Fix.** A new hold gets a record before its first file. That record has no terms, so an unfinished hold still ends at the next start. Removal
deletes the record last. A folder with files and no record has therefore lost it, and is treated like one whose record is damaged: the node logs an
error, and keeps the folder for a week from each start. A running node writes a deleted record again from memory, so the exact terms are lost
only if it was down. A separate mark on unfinished holds would do the same, with one more kind of file.

A tester of this fix saw `unhold` say only "not held any more" while such a folder stayed. The node cannot tell whose it is, so `unhold` now says that, and how to end it.

**Cost.** One more small write and two syncs for each new hold. An unfinished hold of an earlier build stays for a week.

**Tests.** `TestUnholdSaysThatAFolderWithoutARecordStays`,
`TestAPathOutlastsItsDeletedRecord`, `TestARecordThatIsDeletedUnderARunningNodeIsWrittenAgain` and
`TestAHoldThatWasNeverFinishedEndsAtTheNextStart`.
