# Another program could take the room of a file that had begun

Found by: a review of the known bugs.

2027-01-09

**How it showed.** A pull exited 6 halfway through a file when something else filled the disk.

**The cause.** Only files of one piece, or of over 2 GiB, were given their blocks. The room of the others was just counted.

**The fix.** Every new file is allocated, except on tmpfs, where that costs as much as writing it. Its room stays counted unless the filesystem then reports the blocks.

**What had stopped it [before](refusals-of-the-store-that-stay.md).** On ext4, allocated blocks pass for data once their zeros are cached, so the missing pieces of an unfinished kept file were put aside as damaged.
That could already happen to large files. Recovery now drops the cache before it believes that a file has no hole.

**What is left.** Files that have not begun, and the records of a pull, still have only counted room. That stays a known issue. Allocating a whole release at once would have an abandoned pull take the room of all of it.

**The tests.** `TestAFileThatHasBegunKeepsItsRoomThoughTheDiskFills` and `TestAnUnfinishedKeptFileThatHasBeenReadHasNoDamagedPieces`.
`TestSpaceIsCountedUpFront` and `TestAnOpenFileGetsRoomToo` are about a write that finds no room. They now run on a filesystem that cannot allocate, and check the same.

**Cost.** An abandoned download, or a file of which only a range was read, takes its whole size until it is evicted, as large ones did. On a disk of 120 MiB, the next pull then evicted 14 MiB of verified pieces
and 8 MiB of cache, which had fitted before. A pull of 1 GiB in four files took 1.2 s either way.
