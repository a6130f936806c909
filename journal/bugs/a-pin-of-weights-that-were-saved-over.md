# A pin passed weights that had been saved over

Found by: an independent test of kept files.

2027-01-09

**How it showed.** Root saved over a delivery, after the node had closed the file. `pin` exited 0, and once the hub had deleted the repository the release was lost.

**The cause.** `pin` left the check of a shared file to the copy that it makes. Opening the file had dropped its bad pieces, so there was nothing to copy, and that counted as success.

**The fix.** Unsharing fails for a file that lacks pieces. And `pin` hashes every file after it has its own inode, so that nothing can come between the check and the protection.

**The cost.** A shared file is read once more.

**The test.** `TestAPinFailsForAClosedFileThatWasSavedOver`.
