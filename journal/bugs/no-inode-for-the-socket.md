# No inode for the socket

Found by: a tester who attacked an earlier fix on real daemons.

**How it showed.** A tester used up a disk's inodes and killed the daemon. It did not start again, and only a running daemon can remove files.

**Cause.** The socket is made under another name and renamed over the old one, which needs a second inode.

**Fix.** If there is no space, the old socket is removed first. The data folder's lock shows that nobody is listening on it.
If another program takes even that inode, the daemon fails and says that there is no space.

**Test.** `TestAKilledDaemonStartsOnADiskWithoutFreeInodes`.
