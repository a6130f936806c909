# Readers of ranges evicted each other

Found by: an independent test of the fix.

**How it showed.** Two clients each read a shard in ranges, through a store with room for one. The hub sent 10 to 18 copies.

**Cause.** The first [cure for a false 507](a-sent-shard-blocked-the-next.md) gave a file back after every response. I had taken the two seconds of lingering for a mere saving of work.

**Fix.** After anything less than the whole file, it lingers again. The collector is told so, and a request that finds no room waits that out once, so a download in chunks meets no false 507 either.

**Other places checked.** Pulls and additions make room by the same code.

**Cost.** Just after a range, a true lack of room takes up to four seconds to report.

**Tests.** `TestAReaderKeepsItsFileBetweenRanges`, `TestAFileThatHasBeenSentMakesRoomForTheNext`.
