# A pulled addition that was published

Found by: a tester, on real daemons

**How it showed.** A machine had pulled an addition, and had its last copy. The same files were published, and it became a keeper. `unpublish` then removed them, though nothing needed the room.

**Cause.** Only the machine that added them [marked its entry](an-addition-that-was-published.md) as an addition's.

**Fix.** A pull by identifier marks it too, if the files have no origin and the machine knows of no tag for them.

**Cost.** On that machine the files stay until they are evicted or removed. An earlier pull that already has a tag cannot be told from a keeper's copy.

**Test.** `TestAPulledAdditionOutlastsAnUnpublishOfTheSameFiles`.
