# Two full keepers were never repaired

Found by: a reading of the code.

2027-01-09

**How it showed.** In a test. Each keeper lacked another file, and had no room to get it back. Other machines had room, and none was asked, so the loss of either keeper would have lost the release.

**The cause.** A repair needed one machine with all the files.

**The fix.** If a release has just two keepers, and both have stalled, a third machine is told to keep it.

**The cost.** If both lack the same file, the third holds room for a release that it cannot finish, until that is unpublished. No fourth is asked.

**The test.** `TestAThirdMachineJoinsTheCopiesOfTwoFullKeepers`.
