# Removing a file ended the addition of its folder

Found by: an independent test of the fix for repeated removals.

2027-01-09

**How it showed.** 0.2.0 added a file, and a folder of only that file. After the upgrade, `rm` of either identifier deleted the only copy. And on a full disk, `rm` of a file that was added both before and after the upgrade exited 6.

**Cause.** The earlier releases kept one record for both. Data folders after adding the file, the folder, and both differ only in their dates. [The earlier fix](a-repeated-removal-ended-an-earlier-addition.md) rewrote that record during `rm`.

**Fix.** Such a record ends only if one `rm` names both identifiers. With one, the command exits 2 and prints the command to run. Nothing is written, and the rewriting has gone.

| Option | Why not |
|---|---|
| Convert the record into two additions | For every file that was added only once, `rm ID --all` would exit 0 while the machine went on serving it. |
| Compare the dates of the record and the listing | A slow sync, or a restored backup, looks like a second `add`. |

**Cost.** A script that removes a single file which was added before the upgrade exits 2.

**Tests.** `TestAFileAndAFolderOfItThatAnEarlierReleaseAddedAreTwoAdditions` and `TestRemovingAFileThatWasAddedBeforeAndAfterAnUpgradeWritesNoRecord`. Two other tests removed such a file by one identifier. They now expect the refusal, and run what it names.
