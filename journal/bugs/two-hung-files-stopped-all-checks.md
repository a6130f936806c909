# Two hung files stopped the checks of all large files

Found by: a review of the known bugs.

2027-01-09

**How it showed.** While the reads of two large files hung, no other large file on that node could be checked, and so none was delivered.

**Cause.** A node's checks share a fixed number of readers, and one file may take half. Any smaller share would only need more hung files.

**Fix.** Once no reader has come free for ten seconds, each waiting file goes on by itself, one stripe at a time. The bound holds as before while reads are merely slow.

**Other places checked.** Holds, imports and the command's own checks use the same type, and are cured with it.

**Cost.** Ten seconds, once, and slower checks while the hang lasts.

**Tests.** `TestTwoHungFilesStopNoOtherCheck` and `TestManyHungFilesStopNoOtherCheck`.
