# A handover passed the origin bound

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** With no fault, [a handover from a capped machine](a-capped-machine-held-a-download.md) cost 1.7 copies.

**Cause.** The first download went on until the second had ended. A handover was also made at any point if it saved a minute, or the size was unknown.

**Fix.** The coordinator tells the first machine to stop. That offers to hand over only while what it has read, with what may be in flight, is within a quarter of a stated size.

**Cost.** In the other cases the site goes at the capped machine's rate again. The capped machine fetches from its peer what it had downloaded. If the second fails, the download begins again.

**Undone.** The handover [threw away the only download](a-handover-threw-away-a-download.md), and is gone. This bug went with it.

**Test.** `TestACappedMachineHoldsUpNoOtherOverAURLWithoutAnETag` is an expected failure.
