# Leases that piled up before an ignored range

Found by: the simulation.

**How it showed.** A replica's port slowed down just as the hub began to ignore `Range`. In one schedule of 40, healthy machines then waited
29 s in place of 12.

**Cause.** Drafts piled up while the replica confirmed none, and 25 were sent together. Each ignored range wasted a piece. That spent the
slack, which was needed for the pieces on the slow machine.

**Fix.** One ignored range, and not three failures, limits the release to one lease at a time. A draft counts as that lease, however long it
has waited.

**Cost.** A single ignored range slows the release until the next range is served.

**Tests.** `TestAHubFailureDoesNotHideABadUploader`, whose schedule this became when a message changed its size. None of 60 more is late.
