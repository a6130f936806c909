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

## That undoing made every such download slow

**How it showed.** An independent test pulled 66 MiB from such a server in 34 s, against 4.4 s before. If the server dropped a client that read nothing for 20 s, the pull never ended.
Two nodes that pulled a file of 128 s also exited 5.

**Cause.** The first check came after a second, and waited for about 30 s behind the response, which nobody read meanwhile. And pieces that wait showed the coordinator no progress, so it revoked their lease after a minute or so.

**Fix.** During a response that cannot be resumed, a check gets one second, and any failure but a change puts it off. The node reports how many pieces have arrived, in an optional field of its holding, and that counts as progress.

**Cost.** One second for each such download: the first case takes 5.4 s, and the second 128 s and 1.00 copies. If a check takes over a second, peers get nothing until the response ends. A coordinator of 0.2.0 ignores the new field.

**Tests.** `TestASlowServerOfOneConnectionThatIgnoresRangeGivesItsFile`, `TestAVersionCheckDoesNotHoldUpAResponseThatCannotBeResumed`, `TestAServerOfOneConnectionThatIgnoresRangeShowsProgress`, `TestPiecesThatWaitForTheirVersionCheckAreProgress`.
