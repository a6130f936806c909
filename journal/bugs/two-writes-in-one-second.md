# Two writes in one second

Found by: a tester of the clients, on real daemons.

**How it showed.** A file behind nginx was written, pulled, and replaced by one of the same size, all in one second. Every later pull in the site gave the old bytes.

**The cause.** That server's ETag is the size and the time in seconds, so both versions had one key.

**The fix.** If a file's time is within a second of the server's own, and nothing but the ETag names it, the lookup waits a second and asks again. Any later write then gets another ETag.

**The cost.** A second for each lookup of such a file, and three if it keeps changing. A server that gives the present as every file's time costs that second always.

**The test.** `TestAnETagIsNotTakenInTheSecondOfItsFilesWrite`.
