# An unpublish on one disk

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** One machine of two was down, and `unpublish` on the other exited 0. That one then lost its disk, and both started. The tag was delivered again, also as the latest.

**The cause.** The chair of two voters is a majority by itself, and so is a sole voter. A site whose machines are all present recovers whatever their disks, and nothing else had the change.

**The fix.** If the site has fewer than three voters, and no other site has answered, `unpublish` waits until two machines have saved the change. It does not if no other machine is in the roster or away, since none could then bring the tag back.

**The cost.** On the last running machine of a site, `unpublish` waits for another, or for `kettle give-up`. It says so. The name stops working there, and the files are removed, at once.

**What is left.** If the second disk is that of a new machine which is then off, [one lost disk can still hide the change](the-only-voter-lost-its-disk.md).

**Tests.** `TestTheLossOfOneDiskUndoesNoUnpublish` and `TestTheLastMachineOfASiteMayUnpublish`.
