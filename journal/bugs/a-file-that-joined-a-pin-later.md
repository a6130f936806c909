# A file that joined a pin later

Found by: a tester of the guides, on real daemons.

**How it showed.** A release was pinned after a pull with `--include`, and completed by a later pull. Its weights then vanished from the disk, and `verify` exited 0.

**The cause.** A pin needs the files that had been chosen when it was made, and those that the store has. A file that has vanished is neither.

**Still open.** The pin could be saved again after each pull that adds to it. That has not been tried.

**The test.** `TestVerifyMissesNoFileThatJoinedAPinLater` is expected to fail.
