# A paused puller kept others from evicting

Found by: an independent test of stalls and the origin bound.

**How it showed.** Four machines had room for one release. A fifth was paused while it pulled the old one, and their pulls of the new one exited 6 for as long as the pause lasted.

**The cause.** A file counted as being read while any neighbour wanted it, and a paused neighbour never stops wanting.

**The fix.** It counts as being read only while such a neighbour has asked for or taken something, of any file, in the last 20 s. That is less than the 30 s for which a pull waits for room.

**Other places checked.** Closing files to make room for others already went by the last request. Giving back the space of abandoned downloads uses the same test, and is cured with it.

**The tests.** `TestAPeerKeepsAFileFromEvictionOnlyWhileItReads`.

**The cost.** A puller that wakes may find the old release evicted everywhere, and fetch it again. Closing a member's links at its death was considered, but that comes ten minutes too late.
