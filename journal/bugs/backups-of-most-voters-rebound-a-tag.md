# Backups of most voters bound a tag again

Found by: a review of [the quorums](../names-rest-on-arithmetic.md), and reproduced by an independent test.

2027-01-10

**How it showed.** Four of five voters were restored from copies of their data folders, and the fifth was off. A publish of other files under a confirmed tag exited 0.

**The cause.** R allows for a minority of old disks. 0.3.0 also knew a copied folder by a mark, which went with its other guesses about history.

**The fix.** Package birthmark is back, and is only ever a reason to wait. Voters that are not caught up are enough as before if more than N − W of them are not copies, since one of those then has each confirmed change. Otherwise every voter must answer.
A copy at another address answers for its voter only if it was made of a stopped daemon and the old address is no seed, as in 0.3.0. `kettle recover` ends the wait.

Counting a copy as an empty disk would have been simpler. But then a site that is moved to new disks, or restored whole, would always need `recover`, and one backup would cost a site its allowance for a power cut.

**What is left.** A snapshot of the filesystem keeps inodes, and a backup from before this release has no mark. For those the promise still covers a minority.
If every machine of a site is restored, no disk has the later changes, and they are lost. The recorded check shows that in six of its fifteen rollbacks; with all but one or two of four machines restored, it found nothing wrong.
0.3.0 also outlasted snapshots of all voters, by waiting for every disk after each power cut. So its third test is back with backups in place of snapshots.

**What it costs.** A rename for each write of the table.

**The tests.** `TestCopiesOfMostVotersDisksDoNotStandInForThem`, `TestCopiesOfMostVotersDisksWaitForTheSeeds`, `TestBackupsOfTheVotersAndMachinesThatHadLeftHideNoTag`, `TestBackupsOfMostVotersWaitForTheOneThatIsOff`, and the package's own three.
