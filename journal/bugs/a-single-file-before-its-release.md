# A single file before its release

Found by: a tester of the clients, on real daemons

**How it showed.** A user pulled one file, and then a release that had the same bytes at that path. The next revision dropped the file, and `--prune` deleted it.

**Cause.** A single file was [recorded](pruning-across-folders.md) only if a release had delivered it already.

**Fix.** Every single file gets a memo with its key, and a prune spares a file whose memo may name its content. A memo is found by the file's name. Records would have
done too, but each pull reads all of those, and a folder may have thousands of downloads. Sparing whatever a release finds in place was the other option. It
would end pruning in every folder that another tool has filled.

**What it broke.** A tester showed that a memo outlived its deleted file, and so kept a release's old weights for good. A pull that creates a path now drops its memo. Memos also
crowded out the record of a release of 46 files on ext4. They now move to the state folder if a record needs their room.

**Cost.** A single file's pull writes an attribute of the folder, and syncs it. After about thirty, memos go to the user's state folder, so that a release's record still fits.
Files that an earlier build pulled singly have no memo until they are pulled again.

**Tests.** `TestPruneLeavesAFileThatWasPulledSinglyBeforeTheRelease`, `TestPruneLeavesTheLastOfManySingleFiles`, `TestASingleFileThatWasDeletedSparesNothing` and
`TestSingleFilesCrowdOutNoRecord`.

**What is left.** Another user, or another home, cannot see the memos in the state folder. In another user's sticky folder all go there. `TestAnotherHomeLeavesTheLastOfManySingleFiles` is expected to fail.
