# `watch` printed another tag of the same content

Found by: an independent test of watchers and orders

**How it showed.** After a restart in mid-download it printed `best` for `step-1`, and dropped the tags between.

**Cause.** A pull resumes by commit, which resolves to the latest tag with that content. The watcher took its place from that listing.

**Fix.** It prints the tag that it asked for.

**Elsewhere.** `pull` and volumes keep the tag of their first listing.

**Test.** `TestWhichTagsAreWatched`, in which every download reports another tag.
