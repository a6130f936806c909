# Removing a file ended the addition of a folder

Found by: an independent test of kept files.

2027-01-09

**How it showed.** A file, and a folder that has only that file, have two identifiers. `rm` of the first also ended the addition of the second, and deleted its only copy.

**The cause.** Both were recorded under the folder's identifier, so one record replaced the other. And a file's identifier named every release of that one file.

**The fix.** The record has the identifier that `add` printed, and `rm` ends only the additions with that one. `ls` shows a line for each.

**What is left.** A record of 0.2.0 does not say which of the two was added. It ends by either identifier, but only if no other addition can be meant. Otherwise `rm` exits 2, and gives a name for each.
If an earlier release added both under one name, it has one record, and the first `rm` ends it. The test of random sequences met that in 8 of 70 seeds, and now avoids it. No rule can do better: that folder is the same
as one in which only the file was added, where `rm` must free it. Adding both again gives each its record.

**The test.** `TestAFileAndAFolderOfItAreTwoAdditions`, `TestAnAdditionOfUnknownIdentifierEndsOnlyIfNothingElseCanBeMeant`.
