# Pruning across folders

Found by: a tester of the clients, on real daemons

**How it showed.** A revision dropped two files. The user had pulled the same bytes from other repositories, one as a single file and one into a subfolder. `--prune` deleted both.
And `pull hf://ORG/NAME/FOLDER --prune` pruned nothing in the cache.

**Cause.** A single file's pull wrote no record, and a prune read only those of its own folder. The cache's snapshots were listed while the target still counted as a file.

**Fix.** A prune spares a file that any other folder above it records with content that may be the same. A single file gets a record if some folder records that path already.
It gets none otherwise, or the attributes of a folder of downloads would fill up. The snapshots are listed for any target that may go to the cache.

**Cost.** Such pulls read the records of the folders above them.

**Tests.** `TestPruneLeavesWhatWasAlsoPulledSinglyOrIntoAnotherFolder` and `TestAFolderOfARepositoryPrunesTheCache`.

A single file that was pulled before the release was [dealt with later](a-single-file-before-its-release.md).
