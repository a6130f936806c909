# Leases that piled up before an ignored range

Found by: the simulation.

**How it showed.** A replica's port slowed down just as the hub began to ignore `Range`. In one schedule of 40, healthy machines then waited
29 s in place of 12.

**Cause.** Drafts piled up while the replica confirmed none, and 25 were sent together. Each ignored range wasted a piece. That spent the
slack, which was needed for the pieces on the slow machine.

**Fix.** Once a range has been ignored, and until one is served, a release has one draft at a time.

**Cost.** Its slots then fill at one lease for each round trip to the replicas.

**Tests.** `TestDraftsDoNotPileUpAfterAnIgnoredRange`. It first showed in `TestAHubFailureDoesNotHideABadUploader`, when a message changed
its size. None of 60 such schedules is late now.
