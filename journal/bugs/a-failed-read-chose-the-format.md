# One failed read chose a folder's format

Found by: an independent test of upgrades.

2027-01-09

**How it showed.** One `EIO` from `store/format` at a start. The additions of a folder of 068da50 became cache, and `gc` took their only copy. In today's format, what had only been pulled by identifier became root's addition.

**The cause.** The error was dropped, and a file with no text is taken for format 2. The conversion then wrote that down for good.

**The fix.** The read is tried again. If it fails twice, so does the start, which says what to do. If the file is really missing or garbled, and the folder has no `marks`, its additions are converted as format 1's.

**Other places checked.** A failed `stat` of `content` made an old store new, and one of a conversion's note ended that conversion. Both now fail the start. Two steps for format 1 passed over a listing that they could not read,
which could drop an addition or mark a private file public. They now fail too; no test fails just those reads.
Receipts, loans, the record of paused members and the birthmark still count as lost if they cannot be read. That can cost origin bytes or a wait, and no data.

**The tests.** `TestNoFailedReadChangesWhatAFolderIsConvertedFrom` and `TestAnAdditionOutlastsAnUpgradeWithoutTheMarkOfItsFormat`.

**Cost.** A daemon whose format file stays unreadable does not start until that is deleted. What it had pulled by identifier then becomes additions.
