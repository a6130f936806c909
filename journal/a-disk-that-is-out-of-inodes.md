# A disk that is out of inodes

Found by: two testers, on real daemons

**How it showed.** Many small files had used up a disk's inodes. Every pull exited 6, beside hundreds of files that could be evicted.

**Cause.** Room was counted only in bytes.

**Fix.** A download also needs four inodes for each new file, and leaves sixteen for the node's records. Eviction makes that room as it makes the other kinds. A filesystem that
states no number, or says that it has none and still makes a file, is not judged.

**Cost.** One more `statfs` for each new file. `add` and `publish` do not judge the inodes of a whole folder beforehand.

**Test.** `TestADiskThatIsOutOfInodesEvicts`.
