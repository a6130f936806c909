# A roster that was acknowledged before it was saved

Found by: the author of [an earlier fix](every-change-of-votes-is-joint.md), by reading it.

2027-01-06

**How it showed.** A machine acknowledged a change of votes, lost power, and returned on the other side of a cut. It voted there by its old roster, so both sides had a quorum and used the origin.

**The cause.** The roster was written in the background, and nothing waited for that. Four things rested on a node's memory: its acknowledgement of a goodbye, a coordinator's confirmation of its own,
the reports that confirm any other change, and a successor's trust that its predecessor has the later roster.

**The fix.** The daemon tells the core when a write has ended. A leaver acknowledges after that, and counts in the earlier rosters for as long as it goes on reporting. A coordinator confirms its own goodbye
after that too. If it takes over 1.5 s, it resigns, and tells its successor later. A report says if a write is under way, and then confirms nothing. A heartbeat says how many changes the coordinator has yet to save.
If a leaver's session ends during the write and its change is unconfirmed, it says goodbye again, three times at most. Without those limits the search found goodbyes that never ended (`TestAGoodbyeOnASlowDiskEnds`).
The loop waits for none of this.

**The cost.** `Report` and `Heartbeat` have one more field each. A goodbye takes one or two writes longer, and on a very slow disk up to a minute in place of 4 s. A change stays unconfirmed until a quorum has
saved it, so a site with slow disks is exposed for longer to a second failure that makes it wait. A new site waits for its only seed if that crashes before it has saved the first members.

**Disks that refuse the roster.** A write that fails confirms nothing either. A site whose disks are full could then not shrink, so the file `roster.spare` keeps room. On a full disk the roster is written into that, and the two change places.
A tester found that a backup then had the right birthmark again after two such writes, and denied a tag. To free the old roster and make a new spare cured that, but a full XFS disk did not give the room out again, and a clean stop then stalled a healthy site. That was undone
(`TestAFullDiskKeepsTheRoomOfItsOldRoster`). Now the spare is made anew at the next write that finds room (`TestABackupIsRecognisedAfterWritesOnAFullDisk`). A disk that has been full ever since the backup still takes that for the original after every second write, as it always did
before there was a spare: `TestABackupIsRecognisedOnADiskThatHasBeenFullSince` is expected to fail.
The spare does not help on a disk that is read-only, or copies on write, or once the roster has outgrown its blocks. Such a daemon takes 4 s to stop. If most of a site is like that, and half of it stops, the rest wait for `kettle give-up`. So they do if such a machine was the only voter, and stops after they have returned.
A tester showed that with a disk that was full at the upgrade, and so had no spare. The wait is kept, since that machine could otherwise restart as a second site. `TestASiteOutlivesAnOnlyVoterWhoseDiskRefusesTheRoster` is expected to fail.
The folder is now flushed after each write, too. A seed that crashes before its very first write is [a seed with an empty disk](../a-seed-with-an-empty-disk.md).

**Tests.** `TestANodeAcknowledgesNothingUntilItsHostHasSavedIt`, `TestAGoodbyeThatMissedTheDiskMakesNoSecondMajority`, `TestADeathThatMissedTheDiskMakesNoSecondMajority`, `TestVotersThatMissedTheCoordinatorsDiskMakeNoSecondMajority` and
`TestASiteWithSlowDisksShrinksToOneMachine`, and on disks that refuse, `TestARosterThatTheDiskRefusesIsNotAcknowledged` and `TestARosterIsSavedOnAFullDisk`.
`TestNoRandomHistoryWithSlowDisksMakesTwoQuorums` failed in about one history of 350 without the fix.
