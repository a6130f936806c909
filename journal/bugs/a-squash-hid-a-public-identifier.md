# A squash hid a public identifier

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A public repository's history was squashed. A pull by the identifier of its stored release exited 3, although `main` had the very same files, until somebody pulled it by name.

**The cause.** The hub was asked only about the commit under which the files had been saved.

**The fix.** If that is gone, the default branch stands in, provided that it is public and lists every one of the files with the same digest.

**Other places checked.** Renewals, holds and additions already ask about the branch. A private release, and a single file from a folder, still need the pull by name.

**A second lookup** still exited 3, as that of `prefetch` did every time, since nodes pass over a refused commit for 10 s. The identifier is now saved under the branch's commit before any node hears of the refusal.
To offer a gone commit as a last resort was rejected: the coordinator might prefer it to another node's good one.

**The cost.** One more lookup before such a refusal, also if a pin then stands in.

**The tests.** `TestAPublicIdentifierOutlastsASquashIfTheBranchStillHasItsFiles`, `TestASquashedIdentifierCanBeResolvedTwiceAtOnce`, `TestASquashedReleaseCanBeResolvedAgain`.
