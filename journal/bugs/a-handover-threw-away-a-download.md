# A handover threw away the only download

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A capped machine was reading a link that was good for one download. A second machine asked for it, and both pulls failed.

**Cause.** To [keep the origin bound](a-handover-passed-the-origin-bound.md), the first machine was stopped before the second had any answer from the origin.

**Fix.** The handover is undone, with its fields on the wire, which no release had. It had brought two bugs, and [the one that it fixed](a-capped-machine-held-a-download.md) is only a wait.

**Cost.** The site goes at the capped machine's rate again.

**Not tried.** Stopping the first machine only once the second has had its 200.

**Test.** `TestACappedMachineHoldsUpNoOtherOverAURLWithoutAnETag` is an expected failure again, so it fails if a handover comes back.
