# A copied cache kept an older main

Found by: an independent test of the fix.

**How it showed.** In an outage, a pull into a cache that `cp -r` had made exited 0 with `refs/main` on the older commit, if somebody had lately pulled that by its hash.

**Cause.** The copy gave the ref a new date, so [the pull compared](a-cache-that-kept-an-older-main.md) when the fleet had each commit from the hub. A lookup by hash renews that date too.

**Fix.** An earlier date still shows that the ref's commit is the older. A later one now shows nothing, and the pull exits 5 with its files in place.

**Other places checked.** Published names are ordered by their tags, and use no date.

**Test.** A new row in `TestAfterAPullItsRefNamesThatCommitOrALaterOne`.
