# A limit with no burst

Found by: a tester of the origins, on real daemons.

**How it showed.** A server with no ETag allowed two requests a second, and no burst. After 70 s a pull had no byte of its file.

**The cause.** Each try asks about the file, and then at once for it. The limit passes the first request and refuses the second, and the next try begins with the first again.

**Still open.** The refused request could be repeated by itself after a pause. That has not been tried.

**The test.** `TestAServerThatRefusesARequestRightAfterAnotherGivesItsFile` is expected to fail.
