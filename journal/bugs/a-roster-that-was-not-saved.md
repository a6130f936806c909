# A roster that was not saved

Found by: a tester who attacked an earlier fix on real daemons.

**How it showed.** A site of three shrank to one in good order, while the survivor's disk was full. The disk was freed, and the survivor later
restarted. It then waited for ever for the other two.

**Cause.** A roster was written once, when it changed. If that failed, the disk kept the old one. The same went for receipts and loans.

**Fix.** All three are written again every second until that works, and once more when the daemon stops.

A node whose disk is still full when it stops has an old roster. A tester of operations showed how bad that can be. The machine that had stopped last kept "all others have left" on its full disk. After
a power cut it took itself for the whole site, denied confirmed tags and used the origin. So if a roster with new voters cannot be saved, the old file loses its last line break, which takes no room. It then counts as
[a copy](a-copy-of-a-data-folder.md), gives all its members a vote, yields to any other roster, and does not vouch for `--bootstrap-expect` (`TestARosterThatCannotBeGivenItsNewVotersIsNotTrusted`).

**What is left.** A disk that takes no change at all is like a snapshot of a filesystem, which is a known issue.

**Test.** `TestASaveThatFailsIsTriedAgain`.
