# A stall between two chunks left no copy

Found by: a run of the tests on a starved machine.

2027-01-09

**How it showed.** A download in equal chunks passed through the endpoint and left no copy, once. A client that waits three seconds after its first chunk does that every time.

**The cause.** What had been asked of a file was kept with the endpoint's loan of it, which ends two seconds after the last request. The later chunks then looked like a part from the middle.
The first guess was the life of an idle link, which has no part in it.

**The fix.** The node remembers it for two minutes after the last range, or until it serves the file from its own copy.

**Other places checked.** A holder forgets a crowd after two seconds too, which is right: readers that have stalled cost it nothing.

**What it broke.** On a node with no room, every chunk then spent seconds looking for some. That is now remembered too (`TestNoChunkLooksForRoomAgain`).

**The test.** `TestADownloadInChunksThatStallsLeavesACopy`.
