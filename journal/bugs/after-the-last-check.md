# After the last check

Found by: the independent review of 068da50.

**How it shows.** Root writes to a delivered file, or its disk decays, between a delivery's last check and its exit. The command
succeeds, and the file is wrong.

**Why it has no fix.** Whatever the check is, it ends before the process does, and the files can change in between. Another check only
moves that moment. To close it, the files would have to be unchangeable from the check to the exit:

- Modes and advisory locks do not bind root. A lease only delays a writer, and is missing on file servers.
- The immutable flag and fs-verity need privileges or particular filesystems, and the user must be able to edit or delete the files.
- Nothing stops decay.

And it would gain nothing, since no caller can tell that write from one that comes a moment after the exit.

**How wide the gap is.** A pull looks at every file's times last of all, so for a write the gap is the time that takes. For decay it
begins at the file's hash, which in a long pull can be minutes earlier. The kernel does not drop pages that a program has mapped, so
those are hashed from memory and not from the disk.

**Test.** `TestAWriteAfterTheLastCheckIsNoticed`, which is expected to fail.
