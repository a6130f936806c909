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

**Cause.** A slow piece was taken as a sign that the lease might have gone to another node. A lease of this kind is never taken away for being slow.

**Fix.** For such a lease, a slow piece counts only if the node itself stood still. If a check is needed all the same and the server puts it off, the pieces stay on the disk, not held, until the check at the end.
The same pulls take 19 s and 1.00 copies, or 24 s and 1.23 with a break.

**What is left.** Pieces that wait show the coordinator no progress, so it revokes such a lease after a minute or so. That takes a break, a cut or a pause too. To hold them unchecked could deliver a mix, and a report of progress needs a new message.

**Tests.** `TestASlowServerOfOneConnectionThatIgnoresRangeGivesItsFile`. `TestAServerOfOneConnectionThatIgnoresRangeShowsProgressAfterABreak` is an expected failure.
