# A publish passed over a full rack

Found by: a comparison of the promises with the guide to publishing.

2027-01-09

**How it showed.** If no machine of a second rack could take the copy, `publish` exited 0 with both in the first. The promise is two racks if there are two.

**The cause.** Another rack was only a preference.

**The fix.** While another rack has a machine that is neither drained nor failing, a publish asks none in its own. It exits 6 if those are full, with the tag unused, and otherwise waits and says why. The coordinator names them even if they have refused lately, or a second try would have succeeded in one rack.

**Elsewhere.** A drain and a repair still settle for one rack, since the alternative is one copy. The other rack gets one when it has room.

**A regression.** A tester hung the syncs of the other rack's only machine, and every publish waited for ever, since that looked like a stalled link. The cure for that [was worse, and is gone](a-slow-disk-cost-a-publish-its-second-rack.md).
A drained machine in the full rack, or a silent site, also turned exit 6 into a wait
(`TestAFullRackFailsAPublishThoughAMachineIsDrainedAndASiteIsDown`).

**The cost.** A full or unreachable second rack stops publishing, even if it is one small machine. Drain that, mark it `--spot`, or give it the same `--rack`. A coordinator of 0.2.0 still lets a publish settle.

**The test.** `TestAPublishDoesNotSettleForOneRackBecauseTheOtherIsFull`.
