# One failed write spoilt a holder for streams

Found by: an independent test of b7b3db12.

**How it showed.** After one EIO on a ledger, streams from that holder raised code 6, also after `verify` and a restart. Pulls from it worked.

**The cause.** The store treats the state of SHA-256 before a piece as a hint, and ignores a failure to save it. A stream needs every state, and rejects a holder that gives a zero.

**The fix.** The holder works out each missing state from the piece before it, and remembers the result. Saving the states again at the seal would have left the ledgers that are damaged already.

**The cost.** One piece is hashed for each missing state, once after each start.

**Test.** `TestAHolderWorksOutTheStartsThatItsLedgerLacks`.
