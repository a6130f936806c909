# A copy of a data folder

Found by: testers of names, on real daemons. A tester of operations showed that a cold backup of a whole site does the same after a site's first namespace.

2027-01-06

**How it showed.** Backups that were made while a machine was off, and clones of running machines, denied tags that only the absent machines knew, and bound them again.

**The cause.** A backup has the bytes of a site that has shrunk, and a clone those of a machine that has moved. Both of those must go on by themselves, so this was listed as having no fix.
But that argument covers only the bytes. A copy of a file is a new inode, with its own time of birth, which no tool can set.

**The fix.** The roster file names its own inode and time of birth. If they do not match as the node starts, the folder is a copy.

- What it says of machines that are away is marked. They may have come back since. A site with no majority of runs waits for them, as it does for its voters.
  The marks go once most voters have come with their original disks. A tester showed that one new disk could otherwise stop a site after a power cut (`TestOriginalDisksOutvoteACopy`).
- If its daemon had not stopped, it stands for no voter at a new address, and strikes out no absent machine. A copy from after a clean stop does both, so a site can move to new disks.

An earlier build's file has no such line, and counts as a copy if it is older than its inode, as after `cp -a`, `rsync -a` or `tar`.
Renaming the folder, changing its owner, and mounting its disk on another machine make no copy.

**The cost.** A whole site that starts from copies waits for machines that it had lost or stopped earlier, until `kettle give-up`. So does one that crashes, and has most folders copied to new addresses.
`status` says so. The earlier guard, by which a first publish waits for machines that said goodbye while the site is smaller than `--bootstrap-expect`, stopped sites that had shrunk. It stays only for
goodbyes that come from the disk of a daemon that had not stopped, which may be a snapshot. So it takes a crash of the whole site, and a machine that was not drained.

**Tests.** `TestACopyOfARosterIsKnownForOne`, `TestWhatACopyOfADiskSaysOfThoseThatAreAwayIsMarked`, `TestAnOldGoodbyeHidesNoTag`, `TestBackupsFromAnAbsenceHideNoLaterTag`, `TestBackupsFromAColdSiteHideNoLaterTag` and
`TestACopyOfARunningMachinesDiskDoesNotStandInForIt`. `TestAMachineThatIsRestoredFromAColdBackupDeniesNoLaterTag` restores a real daemon.

## What has no fix

A snapshot of a whole filesystem keeps inodes too. Take two histories. In the first, a machine loses power at some moment, and its disk is later started on other hardware. In the second, a snapshot
is taken at that moment, the machine goes on, and the snapshot is started after all who know of that have gone silent. Everything that the running nodes can read or hear is the same, and the first must recover by itself.
A number from the hardware does not help, since it changes in both. The same goes for a site that has shrunk, and one that is rolled back to when it was as small.

On a filesystem without times of birth, every folder is treated as an original. Otherwise every restart there would wait for retired machines.
A backup from before a machine first joined does not name it, so there is nobody to wait for. To wait for the operator after every copy would stop a site that has only moved to new disks.

A tester of the store showed one more. A copy of a stopped daemon's folder takes its machine's place, so that a site can move to new disks. If the original has run alone since, and added files, their identifier is then called unknown.
Nothing of that run has reached the copy or the site, so they see just what they would after a move. A new machine that has added files and never joined is unknown in the same way.
