# Room for a file that never comes

Found by: a tester of the fixes to delivery, on real daemons

**How it showed.** On a store with room for one of two additions, a pull of the evicted one evicted the other, which had no second copy, and then waited
with no source.

**Cause.** A node makes room for a whole file as it opens it, and only then tells the coordinator that it wants it.

**Fix.** The lookup of an identifier already learns whether any node that answered has all the files, and its answer now says so. If none has, and they have no
origin, the pull evicts no last copy: it exits 6 and says why. It still evicts what the site has elsewhere, and with room to spare it waits as before.

A tester of this fix found that the room for a pull's copies was still made beforehand, at the price of a last copy. For such files it no longer is.

**Cost.** One more field in an answer. On a full store, such a pull is also refused if its only holder is away just then, or if its files are spread over
several machines. A holder that is lost after the lookup, whose answer a site may reuse for five seconds, can still cost an eviction.
No cure for that has been tried; `TestNoLastCopyIsEvictedForAnAdditionWhoseHolderFailsAfterTheLookup` shows it.

**Tests.** `TestAPullThatHasNoSourceEvictsNothing` and `TestNoLastCopyIsEvictedForCopiesOfFilesThatHaveNoSource`.
`TestAFullNodeGetsThePartOfAnAdditionThatAPeerHas` shows the needless refusal, and is expected to fail.

**What the second fix broke.** A tester then showed that it made no room for such copies at all, even of files that are stored. It now holds back only while a
chosen file is missing. If that comes after all and its copy does not fit, the pull's second reckoning makes the room.
`TestRoomIsMadeForACopyOfTheStoredPartOfAnAddition` shows it.

That is not enough if a copy fails while another file is still missing. Making the room, but sparing last copies, should cure it, and has not been tried.
`TestRoomIsMadeForACopyWhileTheRestOfItsAdditionIsAwaited` is expected to fail.
