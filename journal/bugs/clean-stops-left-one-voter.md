# Clean stops left one voter

Found by: the project's own tests, as a known issue.

2027-01-09

**How it showed.** The last machine that ran confirmed a tag with a newcomer, and lost its disk. The others denied the tag.

**The cause.** Each goodbye took a vote away, down to one.

**The fix.** Two voters stay while [the register](../a-register-of-disks.md) has two disks. A site that is stopped down to one machine waits for the other.

**Elsewhere.** A voter that could not save was dropped in the same way.

**The test.** `TestTheLossOfTheOnlyVotersDiskHidesNoTagOfAMachineThatNobodyRemembers`, `TestNoChangeIsConfirmedOnOneDiskOfThree`.
