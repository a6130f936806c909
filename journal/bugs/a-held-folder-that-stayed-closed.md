# A held folder stayed closed to its user

Found by: an independent test of kept files.

2027-01-09

**How it showed.** The disk failed removals and renames as a hold ended. The next `path` exited 0, with a folder that its user could not enter.

**The cause.** The removal had changed the folders' modes. The next hold found its files in place, and so never set them.

**The fix.** A hold sets the mode of any folder that is closed, before it is confirmed.

**The test.** `TestAFolderThatAFailedRemovalHasClosedIsOpenedAgain`.
