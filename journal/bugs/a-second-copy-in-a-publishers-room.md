# A second copy in a publisher's room

Found by: a tester, on real daemons.

**How it showed.** Two full machines published at once, and two empty ones had room for the second copies. One copy went to the other publisher, whose own publish was filling its disk.
That publish exited 6, and had evicted the last copy of an addition in vain. One after the other, both went through.

**Cause.** [A reservation](two-publishes-for-one-room.md) only answers other publishes that ask for room. The keeper is chosen afresh, and need not be the machine that said yes. A machine that is
told to keep a copy does not count the files that its own publish has yet to store.

**Still open.** A machine now takes the size of its own publish from the room that it reports, so it is chosen less often. The case still showed in one run of two. Not tried: asking the
reserved machine first, and counting a publish's remaining files in the store's own reckoning of room.

**Test.** `TestASecondCopyTakesNoRoomThatAPublishHasEvictedFor` is expected to fail. It has only two machines, so that the choice of a keeper is certain.
