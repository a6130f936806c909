# A majority that was given up

Found by: a tester of the fix for [a chair that was given up](a-chair-that-was-given-up.md), on real daemons.

**How it showed.** Two of three machines hung, and were given up. Tags were published and unpublished on the third. When the two woke, waiting pulls got the old latest tag and an unpublished one, and were denied the new one, with no warning.

**The cause.** The two are a majority of the voters that they know, so their head count ends before the third has answered.

**Still open.** Every count could wait for every member, so that one silent machine would slow all lookups. That has not been tried. It would not help while the third is out of reach, which is how the test orders the answers.

**The test.** `TestAMajorityThatWasGivenUpGivesNoOldAnswer` is expected to fail.
