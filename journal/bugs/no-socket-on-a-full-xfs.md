# No socket on a full XFS

Found by: a tester of operations, on real daemons

**How it showed.** Another program filled an XFS disk. The daemon was restarted, and exited for lack of space. Its pinned and kept files were out of reach.

**Cause.** XFS sets blocks aside for every new file, even a socket. [Removing the old one](no-inode-for-the-socket.md) frees none.

**Fix.** On XFS the daemon keeps a file of 8 MiB, and cuts half a mebibyte off it for as long as it cannot make the socket. The rest stays for later starts, since the other
program may take what was freed. A socket on another filesystem would need no space, but the data folder is how commands find their daemon, also from containers.

**Cost.** 8 MiB on XFS. The file is made, and filled again, only by a start with 16 MiB free. So it lasts for about sixteen starts on a disk that stays full, and does not help the first one after an upgrade.

**Test.** `TestADaemonStartsOnAFullXFS`.

**What is left.** A daemon does not start on a read-only disk either. It would have to run with no socket, no locks and no saved roster, which has not been tried.
`TestADaemonStartsOnADiskThatHasTurnedReadOnly` is expected to fail.
