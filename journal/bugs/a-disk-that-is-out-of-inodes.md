# A disk that is out of inodes

Found by: two testers, on real daemons

**How it showed.** Many small files had used up a disk's inodes. Every pull exited 6, beside hundreds of files that could be evicted.

**Cause.** Room was counted only in bytes.

**Tried, and undone.** A download was made to need four inodes for each new file, and eviction made that room as it makes the other kinds. A tester showed three new faults,
each worse than this one. XFS makes inodes out of free blocks, so on a full disk it reports none, and pulls that eviction had room for were refused. A pull that fitted was
refused, since the estimate was too high. And an `add` evicted everything, file by file, before it failed. A cure must know what each filesystem's number means.

**Test.** `TestADiskThatIsOutOfInodesEvicts` is expected to fail.
