# A repair took pieces from another site while the origin worked

Found by: a review of the promises.

2027-01-09

**How it showed.** Two sites had `--remote` and no `--wan-rate`. Two bits flipped on their way to the second, and 262,161 bytes then crossed, although its origin worked.

**The cause.** An audit with another site never asked whether pieces may cross. And a link that was left from an earlier import could guide a repair with no lease at all.

**The fix.** To leave the other site out would break promise 3, by which only the bad piece is fetched again if any site has a good copy. So the member now takes only that site's piece hashes, and
its next audit reads the pieces that differ from the origin. They cross once an audit at the origin has failed, or the origin has repeated a wrong piece. A guide in another site needs a lease.

**What went wrong first.** Hashes that arrive end a blind search. At first they also ended the audit of the member that had hashes already, and two members took it from each other for ever. `TestEveryPairOfFaults` found that.

**Elsewhere.** Every other import passes `mayImport`.

**The cost.** One more field in a lease, and up to two seconds for a repair. If the origin hangs just then, it is about ten. An origin that ignores `Range` is read from the start to the wrong piece.
A member or coordinator of 0.2.0 repairs as before.

**The test.** `TestNothingCrossesForARepairWhileTheOriginWorks`. `TestOnlyAnotherSiteHasIt` has an origin that is always wrong.
