# An ETag for each server

Found by: a tester of the clients, on real daemons.

**How it showed.** Two servers answered for one URL in turn, with the same bytes and an ETag each. Every pull exited 8.

**The cause.** Each range found another version than the lookup had.

**The fix.** After a read has found that, the machine's next lookup probes up to eight more times. If an ETag goes and comes back among those, the file is downloaded whole, as one without an ETag is.
At first one sight of the earlier ETag was enough, and a tester found that a rollback then cost a copy for each pull (`TestAFileThatIsRolledBackKeepsItsETag`).

**The cost.** Those probes, once after each change that interrupts a pull.

**The test.** `TestServersWithAnETagEachGiveTheirFileWhole`.
