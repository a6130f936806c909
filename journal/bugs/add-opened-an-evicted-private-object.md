# `add` opened a private object that had been evicted

Found by: an independent test of access.

**How it showed.** `add` of a file from a presigned URL exited 4 while the file was cached. After its eviction it exited 0, and every user could pull it.

**The cause.** The mark goes with the file. The listing stays, but `add` passed over private listings that the hub cannot be asked about: presigned URLs, S3 and registries.

**The fix.** Any private listing under which a file of 1 MiB or more was delivered makes it a secret. If the hub can name no readers, `add` fails, as it does while the file is cached.

**Other places checked.** A hub's listing was passed over too if somebody else had since listed the digest privately. It now counts.
An upgrade leaves such additions public, since nothing shows whether the `add` came before the pull, when it was right.

**The test.** `TestAnEvictedFileOfAPresignedURLCannotBeAddedForAll`.
