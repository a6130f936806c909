# An addition just after a pull took two copies

Found by: an independent test of kept files.

2027-01-09

**How it showed.** `add` of a folder that had just been pulled kept each file of up to 64 MiB twice, and counted it once: 65 MiB under a quota of 50. With `--url`, that key stayed linked to the original.

**The cause.** The import's copy went only to the keys that were closed. The open SHA-256 key then made another, and an open URL key was passed over.

**The fix.** A key that leaves a shared inode takes a safe twin's if there is one, and all its twins follow, open or not.

**Elsewhere.** Recorded runs had seen a keeper's file share an inode with a delivery as `publish` exited. Becoming a keeper moved only the SHA-256 key, so a twin under its name in git stayed with the delivery, which is all that their check needs. Keepers now take the same way. Those runs were not repeated.

**The test.** `TestAddingWhatWasJustPulledTakesOneCopy`, `TestTheTwinOfAPublishedFileLeavesADeliveryToo`.
