# A stream failed on a copy that it could not open

Found by: an independent test of b7b3db12.

**How it showed.** Root gave a delivered folder to a user, which closed the stored copy to the daemon. Every stream then raised code 7, although a peer and the hub had the file.

**The cause.** Only a bad piece changed a file's source. A failure to open the file ended the read, at the endpoint too.

**The fix.** Any failure of the stored copy has it verified and passed over: for the holders first, and then for a fetch, which replaces it. A fetch that fails on the disk looks for a holder, as one with no room does.

**Test.** `TestAStoredCopyThatCannotBeOpenedIsPassedOver`.
