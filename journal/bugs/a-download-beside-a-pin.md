# A download beside a pin

Found by: a tester of operations, on real daemons

**How it showed.** Part of a release was pinned, and somebody began to pull the rest. `verify` exited 8, and named the unfinished file as damaged.

**Cause.** A pin was taken to need every file of its release of which the store had anything.

**Fix.** `verify` checks the files that were chosen when the pin was made, and those that have been whole since.

**Cost.** None. Such a download is still spared by `gc`, as a part of the pinned release.

**Test.** `TestVerifyPassesOverADownloadThatBeganAfterThePin`.
