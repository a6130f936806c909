# Polls that read the catalog

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** One site was cut off. The machines of another had pulled from 88 of its tags, of 1,000 files each. They spun on a core, and their own site could not publish for lack of a majority.

**The cause.** Each poll asks for the releases that have no keeper, and a member read and hashed the list of every one before it answered. Past two seconds, it counted as silent.

**The fix.** A poll is answered from memory. One worker looks for each newly wanted release at once, and again in a twentieth of its time.

**The cost.** A release that has lost both keepers is found one poll later.

**Test.** `TestASiteGoesOnPublishingWhileItLooksForManyReleasesOfAnother`.

The worker's rest is in proportion to its last look, so at first it took none after a look that the clock could not measure. It now rests a millisecond at least
(`TestRepeatedLooksAtTheCacheRestHoweverQuickTheyAre`).
