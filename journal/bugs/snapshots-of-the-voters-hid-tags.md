# Snapshots of the voters hid later tags

Found by: the project's own tests, as a known issue.

2027-01-09

**How it showed.** All voters of an earlier time came back from snapshots of their filesystems, while the machines that knew more were off. They denied later tags.

**The cause.** A snapshot looks like a power cut, after which only the voters were needed.

**The fix.** They wait for [the register](../a-register-of-disks.md), whose entry has the cost.

**Elsewhere.** A snapshot from before the founding needs a founding.

**The test.** `TestSnapshotsOfEveryVotersFilesystemHideNoLaterTag`, `TestAnOldGoodbyeInASnapshotOfAFilesystemHidesNoTag`, `TestSnapshotsOfTheVotersAndMachinesThatHadLeftHideNoTag`.
