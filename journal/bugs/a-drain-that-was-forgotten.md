# The next coordinator forgot a drain

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A machine was drained and stopped, and the site restarted two seconds later. Every unknown identifier then exited 5 and named it, until `give-up`. So it was if the machine had coordinated.

**The cause.** Only the coordinator's memory said that it was drained.

**The fix.** The roster lists a drained member that keeps nothing with a digest of its own, so every copy and every disk has it.

**What must not follow.** A drain can be undone, and an old roster would then deny what that machine has added since. So a coordinator that hears of a later roster doubts every drain that it has only read of,
and an addition after an undo waits for the roster to be saved again.

**The cost.** A change of the roster for each drain. A coordinator of 0.2.0 takes such a member for one with files, and remembers it as before.

**The test.** `TestADrainOutlastsItsCoordinator`.

**Undone.** This fix [made sites deny additions](drained-machines-that-undid-their-own-drain.md), which is worse than the wait. The bug is open again, and `TestADrainOutlastsItsCoordinator` is expected to fail.
[A drained machine is now always away](a-drained-machine-was-forgotten.md), so the test asks only that it does not count as lasting.
