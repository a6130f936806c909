# A pin passed over the newest commit

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A machine had an older commit of a repository, and the newest had been evicted. `pin ORG/NAME` exited 0.

**The cause.** A commit of which nothing is left is not among those that a name chooses.

**The fix.** `pin` of a bare name exits 5 if the commit that `main` last meant was pulled and has gone. Other branches and tags do not count, or any old eviction would fail it.

**The test.** `TestAPinOfANameFailsIfItsNewestCommitHasBeenEvicted`.
