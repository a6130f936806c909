# A version check waited for its own response

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A server of one connection cost 1.5 copies, and five times as long, if it was slow or a node was paused.

**Cause.** [The check of each piece](a-piece-before-its-version-check.md) was refused while the piece's response held that connection.

**Fix.** If the check is refused or hangs, what has arrived is read into memory, and the response is closed. If that cut it short, the node then asks for each piece of the file by itself, and checks between responses.
To keep pieces back until the response ends was rejected: the coordinator would take the lease for stalled.

**Cost.** What was in flight, once for each node and file, and then a request for each piece.

**Test.** `TestAServerOfOneConnectionIsAskedForItsVersionBetweenResponses`.

## If the server also ignores Range

**How it showed.** A response that cannot be resumed is not closed, so its lease failed at every try. Two nodes that pulled 3 MiB at 160 KB/s exited 5 after 50 s and 2.6 copies.

**Fix.** If the server puts the check off, the pieces stay on the disk, not held, until the check at the end.

**A part that was undone.** Such a lease is never taken away for being slow, so its slow pieces were held unchecked, like quick ones. An independent test then got [a mix of two versions](a-piece-before-its-version-check.md).

**What is left.** Pieces that wait show the coordinator no progress, so it can revoke such a lease after a minute or so. A report of progress needs a new message.

**Tests.** `TestASlowServerOfOneConnectionThatIgnoresRangeGivesItsFile`. `TestAServerOfOneConnectionThatIgnoresRangeShowsProgress` is an expected failure.
