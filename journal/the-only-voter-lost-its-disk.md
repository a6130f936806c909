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

**What is open.** When two stop at once, one's disk may list only itself, as having left, although the roster's last vote went to the other. The loss of that other's disk is then not noticed. The tester's case still showed that in one of two runs.
If three or more stop at once, the roster is now and then left with a single voter (once in 98 tries), and the loss of that one's disk is not noticed. To count the roster's voters instead has not been tried.
A machine that is new to every present disk, or was forgotten after a drain, is not waited for. The same tester proposed to wait for absent seeds too. That has not been tried. It covers only seeds, and would stop a
site with a retired seed from recovering by itself after a disk is replaced. To remember drained machines for this one purpose has the same cost.

**Tests.** `TestTheLossOfTheOnlyVotersDiskHidesNoTag` and `TestOneNewDiskDoesNotMakeASiteWaitForAMachineThatLeftLongAgo`.
