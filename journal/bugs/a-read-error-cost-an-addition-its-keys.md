# A read error cost an addition its other keys

Found by: an independent test of kept files.

2027-01-09

**How it showed.** An addition was pulled during two seconds of read errors. It lost the keys of its URL and of git for good, and the site downloaded the file again.

**The cause.** A repair in place unlinks the twins, since they have the same damage. It did so after a mere error too.

**The fix.** After an error of the disk they keep their links. They are then mended with the file, and are checked from the disk before any delivery, as ever.

**Tried first.** On paper, linking them again at the seal. A restart or a peer's request in between would have erased their records.

**The test.** `TestAReadErrorCostsAnAdditionNoKey`.
