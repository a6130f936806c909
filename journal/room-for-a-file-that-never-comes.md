# Room for a file that never comes

Found by: a tester of the fixes to delivery, on real daemons

**How it showed.** On a store with room for one of two additions, a pull of the evicted one evicted the other, which had no second copy, and then waited
with no source.

**Cause.** A node makes room for a whole file as it opens it, and only then tells the coordinator that it wants it.

**It is still open, and no fix has been tried.** A node cannot yet ask whether any site has a file without wanting it. The likely cure is that question, put
before a last copy is evicted for a file that has no origin.

**Test.** `TestAPullThatHasNoSourceEvictsNothing` is expected to fail.
