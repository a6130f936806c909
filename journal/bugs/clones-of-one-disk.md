# Clones of one disk

Found by: a tester of operations, on real daemons.

2027-01-06

**How it showed.** A site's machines were made from one image of a data folder. Two of three confirmed a tag and lost power. The third, and two fresh clones,
then denied that tag.

**The cause.** A voter that has changed its address is known by a number on its disk. That number was kept for ever, so every clone had it.

**The fix.** A disk now names the last run that voted with it. A clone that has been admitted has its own, and the image names a run that has ended.
A copy of a disk whose run had not ended still passed for that machine at a new address. [A copy of a data folder](a-copy-of-a-data-folder.md) deals with that.

**The cost.** A machine that crashes in the moment of its admission, and then changes its address along with most others, is waited for until `kettle give-up`.

**Test.** `TestClonesOfOneDiskDoNotStandInForEachOther`.
