# A list of files was accepted, and was too heavy to be served

Found by: an independent test of sizes and counts.

2027-01-10

**How it showed.** A publish of 225,000 files with paths of 1,024 bytes never ended. One machine had received 12 GB when the timeout came.

**The cause.** `CheckListing` counts an entry's bytes on the wire, and the server of calls its bytes in memory. A request that weighed more than the whole budget was postponed even by an idle node, and sent again.

**The fix.** One request counts for at most three quarters of the budget. The heaviest is therefore served, never beside another heavy one, and light requests go on meanwhile.
The transport and its queues already let one oversized message through.

**The test.** `TestTheLongestListIsServedAloneAndBesideSmallRequests`.
