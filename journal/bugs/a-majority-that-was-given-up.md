# A majority that was given up

Found by: a tester of the fix for [a chair that was given up](a-chair-that-was-given-up.md), on real daemons.

**How it showed.** Two of three machines hung, and were given up. Tags were published and unpublished on the third. When the two woke, waiting pulls got the old latest tag and an unpublished one, and were denied the new one, with no warning.

**The cause.** The two are a majority of the voters that they know, so their head count ends before the third has answered.

**The fix.** After a pause of 4 s, a voter goes on as a new run. So the two need a new epoch, which waits for the third.

**Still open** if they were cut off and kept running. [No rule can mend that](../wrong-answers-that-no-rule-can-mend.md).

**The test.** `TestAMajorityThatHungAndWasGivenUpGivesNoOldAnswer`. `TestARunningMajorityThatWasGivenUpGivesNoOldAnswer` is expected to fail.
