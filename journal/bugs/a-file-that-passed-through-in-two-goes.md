# A file that passed through in two goes missed its digest

Found by: a reading of the code, and confirmed by a test of the endpoint.

2027-01-09

**How it showed.** A machine with no room passed a whole file from its holders to a client. After a break, as when a holder is away, it finished the response although the bytes did not have the file's digest.

**The cause.** Each attempt had its own hash, and made one only if it began at the first byte. It also took the piece hashes of whichever holder answered then.

**The fix.** The hash belongs to the response. Piece hashes that differ from those of the bytes already sent end it, for a range too.

**Other places checked.** A response can begin from the store, and go on from holders once there is no room. Its start is then read again for the hash. To hash every early byte as it goes would slow all fast responses for that rare one.
A response that ends from the store already compared the piece hashes.

**The cost.** That second read, from peers.

**The test.** `TestAFileThatPassesThroughIsNotFinishedUnlessItHasItsDigest`.
