# A commit that nobody could name cost a copy

Found by: the project's own list of known issues.

2027-01-09

**How it showed.** On a mirror with no `_id`, a newcomer got a private file from a peer under a later commit, and then read all of it from the origin too.

**The cause.** The pieces carried only a hash of the first commit. The hub had to be asked about that commit, and the machines that knew it did not answer the search.

**The fix.** Pieces carry the commit beside its hash. It is used only if it hashes to that owner under the caller's own repository, and the hub is still asked.

**The cost.** About 45 bytes for each such piece. The commit is not saved, so a machine that has restarted finds it by the search, as before.

**The test.** `TestAFileWhoseFirstCommitNobodyCanNameCostsNoSecondCopy`.
