# Pruning the cache took current weights

Found by: an independent test of the clients.

**How it showed.** `pull REPO README.md --prune` deleted weights that the new commit still had.

**Cause.** Only the old snapshot linked to their blobs, since the pull had not chosen them.

**Fix.** Before it prunes, a pull gives the new snapshot every file of its commit that the cache has, once that is hashed. Merely sparing the blobs would leave them where no
offline client finds them, and no later pruning either.

**Other places checked.** A cache without links has its files moved. A plain folder already kept them.

**Test.** `TestPruningTheCacheKeepsWhatTheCommitStillHas`.
