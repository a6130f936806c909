# The promises excused a kill for the last second of pieces

Found by: a review of the promises.

2027-01-09

**How it showed.** Promises 3 and 4 let a kill, like a power cut, cost the pieces of about the last second. The README said that nothing verified is fetched again.

**Cause.** The page was wrong. A piece's claim is written before it is held, a kill leaves both in the page cache, and recovery checks every claim whether or not it was synced.
In 16 kills before the first sync, the hub then sent exactly the bytes that had no claim.

**Fix.** The promises say so again, and two tests hold Kettle to it. No code changed.

**Tests.** `TestAKillCostsNoVerifiedPiece` and `TestAKillCostsNoVerifiedSmallFile`.

**A power cut still costs that second** (`TestAPowerCutCostsNoVerifiedPiece`). Syncing the data, the ledger and their names before a piece is held was built, and cured the test. It was not kept:

- The sync runs as a link delivers the piece, under the piece's lock, so a slow or hung sync stops that link. `TestASyncThatFailedWithNobodyWaitingFailsNoLaterPull` hung with it, and the cause was not traced.
- A cut during the sync still costs a piece whose hash has been checked. The window only shrinks, from a second to one sync.

A pull of 1 GiB to ext4 took 2.0 s in place of 1.1. Calling the file's own `flush` there instead hung the store's tests, and took 3 to 4 s.
A cure would let a piece wait for the next sync of its file, apart from any link, before it is held or offered.
