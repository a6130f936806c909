# An audit behind a cut

Found by: the recorded check of the promises

**How it showed.** A machine asked the origin for two more pieces 3.3 s after it had been cut off from its site, apparently during a repair.

**Cause.** An audit is one lease, and makes a request for each piece of the file. Only the coordinator could end it, and that was out of reach.

**Fix.** A node that has had no coordinator with a quorum for 1.5 s ends its audits, and the leases that it has not begun. That is under three seconds after a cut in a small site.

**Cost.** An audit is also broken off by an election that takes longer than that. The next goes on from the last piece that was confirmed.

**Test.** `TestANodeThatIsCutOffEndsItsAudit`.
