# No room for a page

Found by: a tester of the clients, on real daemons.

**How it showed.** Another program filled the disk. The endpoint gave 507 for a stored file by its branch, beside files that could be evicted.

**The cause.** Such a download is recorded first, and nothing made room for that.

**The fix.** The record is given room as a hold's is.

**The test.** `TestTheEndpointMakesRoomForItsRecord`.
