# A single file before its release

Found by: a tester of the clients, on real daemons

**How it showed.** A user pulled one file, and then a release that had the same bytes at that path. The next revision dropped the file, and `--prune` deleted it.

**Cause.** A single file was [recorded](pruning-across-folders.md) only if a release had delivered it already.

**Fix.** Every single file gets a memo with its key, and a prune spares a file whose memo may name its content. A memo is found by the file's name. Records would have
done too, but each pull reads all of those, and a folder may have thousands of downloads. Sparing whatever a release finds in place was the other option. It
would end pruning in every folder that another tool has filled.

**Cost.** A single file's pull writes an attribute of the folder, and syncs it. After about thirty, memos go to the user's state folder, so that a release's record still fits.
Files that an earlier build pulled singly have no memo until they are pulled again.

**Tests.** `TestPruneLeavesAFileThatWasPulledSinglyBeforeTheRelease` and `TestPruneLeavesTheLastOfManySingleFiles`.

**What is left.** Another user, or another home, cannot see the memos in the state folder. `TestAnotherHomeLeavesTheLastOfManySingleFiles` is expected to fail.
