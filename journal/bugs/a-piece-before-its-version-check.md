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

**Fix.** The lease drops those that it has held since its last check.

**What is left.** Peers keep any that they took meanwhile, and a lease that ends before its check drops none. If a holder of the old version completes the file first, the pull exits 8. A full cure holds no piece unchecked, at a request for each. That has not been tried.

**Tests.** `TestAResponseThatFailsItsVersionCheckLeavesNoPiece`. `TestNoPieceIsOfferedBeforeItsVersionIsChecked` is an expected failure.
