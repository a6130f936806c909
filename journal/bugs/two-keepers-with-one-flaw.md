# Two keepers with one flaw

Found by: a tester of the fix for [a drain that trusted one keeper](a-drain-that-trusted-one-keeper.md).

**How it showed.** The same piece was damaged on both keepers of a release. `drain` exited 0 on a third machine, which had pulled the only sound copy.

**The cause.** A release that was only pulled is passed over if two keepers say that their copies are whole. They say so until they notice.

**Still open.** A drain could have both keepers hash every release that it has pulled. That has not been tried. The test shows only that the release is passed over.

**The test.** `TestADrainDoesNotTakeTwoKeepersAtTheirWord` is expected to fail.
