# A squash hid a public identifier

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A public repository's history was squashed. A pull by the identifier of its stored release exited 3, although `main` had the very same files, until somebody pulled it by name.

**The cause.** The hub was asked only about the commit under which the files had been saved.

**The fix.** If that is gone, the default branch stands in, provided that it is public and lists every one of the files with the same digest.

**Other places checked.** Renewals, holds and additions already ask about the branch. A private release, and a single file from a folder, still need the pull by name.

**The cost.** One more lookup before such a refusal. Nodes pass over a refused commit for 10 s, so a second pull that begins in that time, before the first has ended, can still exit 3. `prefetch` meets that every time, since it looks up twice.

**The test.** `TestAPublicIdentifierOutlastsASquashIfTheBranchStillHasItsFiles`. `TestASquashedIdentifierCanBeResolvedTwiceAtOnce` is an expected failure.
