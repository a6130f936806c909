# An order evicted an older version to copy a held one

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** Under `--newest 2`, with room for two versions, root ran a job on the second before the order saw it. The order evicted the first.

**Cause.** [The room for copies](an-order-that-was-met-at-risk.md) was made like that for new files, to which older versions yield.

**Fix.** Only cache makes way for a copy. Pins never had that right. The order stays unmet until the sharing ends, which is the cost.

**Test.** `TestNoOrderedVersionMakesWayForACopyOfAHeldOne`.
