# Going back a build

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** A site went back to 068da50, unpublished a tag, and was upgraded again. The tag was the latest once more, with no copy,
so pulls of the name waited for ever.

**Cause.** The formats of names, pins, holds and marks had changed, but the folder's version had not. The earlier build started, and dropped
the fields that it did not know.

**Fix.** The version is now 2. This build reads a folder of version 1 and marks it as 2, which the earlier one refuses.

**Cost.** There is no way back with the same folder. To go back, restore a backup from before the upgrade, or start with an empty folder.

**Tests.** `TestAnEarlierBuildIsKeptOutOfAFolderThatThisOneHasUsed`.
