# A version check waited for its own response

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A server of one connection cost 1.5 copies, and five times as long, if it was slow or a node was paused.

**Cause.** [The check of each piece](a-piece-before-its-version-check.md) was refused while the piece's response held that connection.

**Fix.** If the check is refused or hangs, what has arrived is read into memory, and the response is closed. If that cut it short, the node then asks for each piece of the file by itself, and checks between responses.
To keep pieces back until the response ends was rejected: the coordinator would take the lease for stalled.

**Cost.** What was in flight, once for each node and file, and then a request for each piece.

**What is left.** A response that cannot be resumed is not closed. So such a lease still fails if its server has one connection, and also ignores `Range`.

**Tests.** `TestAServerOfOneConnectionIsAskedForItsVersionBetweenResponses`. `TestASlowServerOfOneConnectionThatIgnoresRangeGivesItsFile` is an expected failure.
