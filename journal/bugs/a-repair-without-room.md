# A repair without room

Found by: the independent review of 068da50.

**How it showed.** On a disk that was full of files which could have been evicted, a file with one bad piece could not be pulled. A holder
in that state also withdrew its good pieces, so the site fetched the whole file again.

**Cause.** A repair copies the good pieces to a new inode. Eviction did not count that room, and a copy that failed closed the file.

**Fix.** A file that cannot be thawed stays open with its good pieces, and takes no new ones. The next pull of it evicts for the
copy. If the inode has no link outside the store, it is repaired in place and needs no room. There is no cost.

**Test.** `TestADamagedFileOnAFullDiskServesItsGoodPiecesUntilThereIsRoom`.
