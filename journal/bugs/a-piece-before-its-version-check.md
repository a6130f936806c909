# A piece could complete a file before its version was checked

Found by: a reading of the code, and confirmed by a test of the fetcher.

2027-01-09

**How it showed.** A URL with only an ETag was overwritten in place during a response. The response's earlier pieces were kept, and completed a file whose last piece the node had already.

**Cause.** The version is checked before a response's last bytes are passed on. That protects the file only if it needs them.

**Fix.** Each needed piece is checked by itself whenever the last may come another way: the node has it, the site has fetched something of the file twice, the node has been cut off, or a piece took over a second.
To check every piece always would add a request for each, and to hold pieces until the end would lose a whole download at a break.

**Other places checked.** An S3 object with a placeholder ETag takes the same path. After a broken response, the lease that brings the rest checks the version for both.

**Cost.** A `HEAD` for each piece of such a lease.

**Test.** `TestNoPieceThatMayCompleteAFileIsKeptBeforeItsVersionIsChecked`.

## A version that came back

Found by: an independent test of a later fix.

**How it showed.** A file was rewritten in place during a response, and later put back with its old ETag. The next pull exited 0 with 0.9 MB of one version and 2.2 MB of the other.

**Cause.** The pieces of a response that had failed its check stayed held under the old key.

**A first fix** had the lease drop those that it had held since its last check. But peers kept any that they had taken, and a lease that was killed dropped none.

**Fix.** No piece is held before a check. Those of a lease share one until they are a quarter of it, a 32nd of the file, or a second old. That replaces both earlier rules.

**Cost.** One process pulled 128 MiB from a server with 40 ms of latency. It was killed once in the last two rows, at seven places and at one.

| | Before | Now | A check for each 64th of the file, whatever the lease |
|---|---|---|---|
| `HEAD` requests | 183 to 197 | 360 to 380 | 203 |
| Seconds, in three pairs of runs | 1.3, 1.6, 2.0 | 1.5, 1.8, 2.4 | 1.2 |
| Copies from the origin, with a kill | 1.02 to 1.11 | 1.11 to 1.25 | 1.17 to 1.31 |
| Rewritten before the kill, and put back after it | A mix, with exit 0 | Right | Not run |

The last column was rejected for its copies. The fix at first [held up a server of one connection](a-version-check-inside-an-open-response.md) that ignores `Range`.

**Tests.** `TestNoPieceIsOfferedBeforeItsVersionIsChecked`, `TestAResponseThatFailsItsVersionCheckLeavesNoPiece`.

**A busy server.** The full tests then failed `TestAServerThatTakesFewRequestsGivesItsFile`, in 11 of 12 runs. Its server refuses three requests in four. Each refused check in mid-response ended that response, and put the file on a request for each piece.
A check that is due only by count is now tried once, and if the server puts it off, that file gets no more of them. One that is due by time, or after slack was spent, still insists. The test is unchanged, and takes 5 to 13 s again.
Against such a server a kill can lose a whole lease.
