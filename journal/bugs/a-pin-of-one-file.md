# A pin of one file

Found by: a tester of the guides, on real daemons.

**How it showed.** One file of a repository was pulled by its identifier. `pin` and `rm` of that exited 3, and said that the node had nothing of it.

**The cause.** The file is listed under its repository's release, and these commands match the identifiers of releases and their parts.

**Still open.** They could match a file's too, but would then act on the whole release. That has not been tried.

**The test.** `TestAFileOfARepositoryCanBePinnedByItsIdentifier` is expected to fail.
