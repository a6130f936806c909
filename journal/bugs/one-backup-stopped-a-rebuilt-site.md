# One backup stopped a rebuilt site

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A lost site was rebuilt and founded again. When one old backup was started in it, publishing waited for the old site's voters, until `give-up`.

**The cause.** The backup's epoch had the higher number, and a later epoch ends an earlier one.

**The fix.** An epoch that has a successor has no leader, unless its voters were given up while they ran. So a copied folder that finds a founded, led epoch below its own is from another founding.
It brings its records, and forgets its position. That holds only for the position that it found on its disk, and not for one that it has learnt from a running site.

**The limit.** An original disk of the lost site still ends the epoch, since it may come from the side that gave the others up. The old disks also stay on the register. One `give-up` settles both.

**The test.** `TestABackupOfALostSiteBringsOnlyItsTagsToTheNewOne`.
