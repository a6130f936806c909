# The only voter lost its disk

Found by: a tester of the store, on real daemons.

2027-01-06

**How it showed.** Clean stops left one machine of three as the only voter. The first to have stopped came back, and confirmed a tag with it. The voter then lost its disk, or was restored from a backup, and
started beside the other machine. The two denied the tag, and bound it again.

**The cause.** Without a majority of runs, a site went on once something answered at every voter's address. That takes the electorate for the latest. But voters that have lost their disks may have changed it, if they were a majority.

**The fix.** In that case the site also waits for every machine that is [away](who-is-away.md). A voter counts as having its disk only with the original. A copy of it has the lowest bit of its number cleared, until it has voted.

A tester of this fix found that machines which stop at once can all be saved as having left. The site then waits if half of them have lost their disks (`TestAfterAllHaveLeftOneLostDiskMayHaveGoneOn`).
At first any one was enough, but then no stopped site with a machine away could have a disk replaced.

**The cost.** A site that has a machine away, and replaces the disks of most voters while all are off, waits for `kettle give-up`. One disk is enough for that if its machine was the last to stop, or is one of a site of two.
Start the site first, and then replace that disk.

**Machines that stop at once.** A tester found that their disks may list only themselves, as having left, although the roster's last vote went to another. The loss of that one's disk was then not noticed.
So the coordinator now notes if the roster that it began with had one voter, and that has come without its disk. If the electorate has nobody left, that machine is put back in it, without a run. That is saved, since the roster soon forgets.

**Machines that are not away.** One that was drained is forgotten, and one that is new is known to no present disk. So if every voter has an empty disk, the site also waits for each seed, and until it has as many machines as it ever had, or as
`--bootstrap-expect` says. The cost is `kettle give-up` in a site that has shrunk or has a retired seed, and then loses its last voter's disk.

**What is open.** A new machine that is no seed leaves no trace, if the rest are as many as before. The present disks and settings are then exactly those of a site that was stopped to have a disk replaced. Always to wait was tried. It
cures this, but such a site then waits with all of its machines present, and the design says that it recovers by itself: `TestTheLossOfTheOnlyVotersDiskHidesNoTag` and
`TestASiteOfTwoThatIsStoppedMayHaveEitherDiskReplaced` fail. The other way is to let no sole voter publish with new machines while an old one is away, which would stop every site that scales down and up again.
`TestTheLossOfTheOnlyVotersDiskHidesNoTagOfAMachineThatNobodyRemembers` is expected to fail. So is `TestTheLossOfTheChairsDiskHidesNoTagOfANewMachine`, from a tester on real daemons: the coordinator of two wins the tie
when the other crashes, and what is left then looks like a replaced disk in a site of two.

**Tests.** `TestTheLossOfTheOnlyVotersDiskHidesNoTag`, `TestOneNewDiskDoesNotMakeASiteWaitForAMachineThatLeftLongAgo`, `TestTheLossOfTheOnlyVotersDiskHidesNoTagOfASeedOrADrainedMachine`,
`TestTheLossOfTheLastVotersDiskHidesNoTagAfterAllHaveStoppedAtOnce`, `TestNamesWaitIfOnlyTheRosterKnowsWhoseLostDiskWasTheLastVoters` and `TestACoordinatorKnowsThatTheLastVoterHasLostItsDisk`.

At first a voter that had crashed just as it was admitted looked wiped, since its disk still had the number of its run before. That number now counts too, unless it is a copy's
(`TestAVoterThatCrashedAsItWasAdmittedStillHasItsDisk`).
