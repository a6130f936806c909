# Unpinning on a full disk

Found by: the independent review of 068da50.

**How it showed.** On a full disk `unpin` failed, and `rm` refused the pinned release.

**Cause.** The record of pins was replaced by way of a new file.

**Fix.** If there is no room for a new file, a record that has not grown is written over the old one. A power cut can then
damage only one of the record's two copies. On a filesystem that copies on write, this needs the reserve that it keeps for
deleting files.

**Tests.** `TestAPinnedReleaseCanBeRemovedFromAFullDisk`.
