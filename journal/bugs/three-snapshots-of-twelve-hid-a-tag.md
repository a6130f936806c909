# Three snapshots of twelve hid a tag

Found by: a comparison of the promises with the page on voters.

2027-01-09

**How it showed.** In a simulated site of twelve, three voters and a publisher were cut off, and confirmed a tag. The power failed, the three came back from snapshots, and the publisher stayed off.
The site denied the tag, although only a quarter of its disks were old, and a machine that had the tag still had its own.

**The cause.** After a power cut, [an eighth of the register](../a-register-of-disks.md) could stay off if all other disks had been running to the end. But a disk that was cut off, or crashed first, says that too.

**The fix.** When most voters have restarted, they wait for the whole register. No share is safe, since any one disk may be the last that has a tag.

**The cost.** If a registered machine is lost for good and most voters then restart together, names and orders wait for `kettle give-up`. Sites of under eight machines did so already. A rolling restart needs nobody, as before.

**What is left.** A keeper that is not on the register [cannot be waited for](../wrong-answers-that-no-rule-can-mend.md).

**The test.** `TestAMinorityOfSnapshotsHidesNoTagWhileItsPublisherIsOff`. `TestAfterAPowerCutEveryLastingMachineMatters` and `TestAfterAPowerCutOneMachineOfEightIsWaitedForUntilItIsGivenUp`
replace two that let the eighth machine stay off.
