# The promises excused a kill for the last second of pieces

Found by: a review of the promises.

2027-01-09

**How it showed.** Promises 3 and 4 let a kill, like a power cut, cost the pieces of about the last second. The README said that nothing verified is fetched again.

**Cause.** The page was wrong. A piece's claim is written before it is held, a kill leaves both in the page cache, and recovery checks every claim whether or not it was synced.
In 16 kills before the first sync, the hub then sent exactly the bytes that had no claim.

**Fix.** The promises say so again, and two tests hold Kettle to it. No code changed.

**Tests.** `TestAKillCostsNoVerifiedPiece` and `TestAKillCostsNoVerifiedSmallFile`.
