# `watch` left out tags after a restore

Found by: an independent test of watchers and orders

**How it showed.** It had printed t2, its daemon came back on a backup from before t2, and it printed t5 without t3 and t4.

**Cause.** A list that lacked its tag made it ask for the latest, and forget its place.

**Fix.** Its place is a sequence number that no list can take away, and it asks only for tags by name.

**Elsewhere.** An old table cannot bring back a tag that it has seen unpublished either, and an empty one does not make a name pass for new.

**Test.** `TestWhichTagsAreWatched`, "an old table does not cost it its place".
