# A roster that was not saved

Found by: a tester who attacked an earlier fix on real daemons.

**How it showed.** A site of three shrank to one in good order, while the survivor's disk was full. The disk was freed, and the survivor later
restarted. It then waited for ever for the other two.

**Cause.** A roster was written once, when it changed. If that failed, the disk kept the old one. The same went for receipts and loans.

**Fix.** All three are written again every second until that works, and once more when the daemon stops.

**What is left.** A node whose disk is still full when it stops has an old roster, like one that was restored from a backup.

**Test.** `TestASaveThatFailsIsTriedAgain`.
