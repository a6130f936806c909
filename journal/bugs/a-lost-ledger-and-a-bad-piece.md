# A lost ledger and a bad piece

Found by: a tester of publishing, in a log; then reproduced on real daemons

**How it showed.** One keeper of a release had lost a file's ledger, and one of its pieces had decayed. Another piece had decayed on the second keeper. Every
piece was good on some disk, but pulls waited for ever.

**Cause.** Without its ledger a file can be judged only as a whole, by its digest. That failed, so the keeper held none of its pieces, and never looked at them again.

**Fix.** In a published or pinned file, such pieces are put aside, like those that cannot be read. Each time that they are tried again, they are hashed together with the
pieces that have been fetched since. Once the whole matches the digest, their claims are written again.

**Cost.** One hash of the file for each try, at most a tenth of the time, while it is incomplete. A URL's file has no digest, and is not helped.

**Test.** `TestAKeeperThatHasLostItsLedgerStillHasItsGoodPieces`.
