# A quick rolling restart stopped publishing

Found by: an independent test of the fixes to the voters.

2027-01-09

**How it showed.** A site had lost a machine. A rolling restart that waited for `/readyz`, and no longer, then left names waiting for that one. [The register](../a-register-of-disks.md) had brought this.

**The cause.** A daemon was ready before it had heard a leader. When the next one stopped, too few could vouch that no later voters had been chosen.

**The fix.** It is ready only once it has heard one, or after 15 s, so that a site whose voters wait can still be restarted. A voter that stops also stays, within its 4 s, for one that is rejoining.

**Elsewhere.** The first test of this waited for the voters to settle, which no operator does.

**The test.** `TestARollingRestartThatWaitsOnlyForReadinessNeedsNoMachineThatWasLost`.
