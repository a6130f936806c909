# A cache that went back

Found by: the independent review of 068da50.

**How it showed.** A slow pull of a branch ended after a quicker pull of its next commit, and pointed `refs/main` back at the earlier
one. With `--prune` it then deleted the later snapshot. A pull that used a remembered commit while the hub was down did the same.

**Cause.** Every pull wrote the ref when it ended, and took every other snapshot for an earlier revision.

**Fix.** Two commits do not say which is later, and the order in which pulls end does not either. So a pull looks at the cache before
its lookup. It replaces the ref if that is unchanged since, and was older than any answer that the site could have shared. Otherwise it asks
the hub again, and replaces the ref only if the branch still means its commit. A remembered commit replaces no ref and prunes nothing, and
neither does a published name that some site did not answer for. Only snapshots from before the lookup are pruned. A pull also writes a ref that is
right already, or a slower one would miss that the branch had been rolled back to it.

**Cost.** A pull that follows another commit's within five seconds waits up to five seconds, and makes one more lookup.

**Tests.** `TestASlowPullDoesNotTakeTheCacheBack`, `TestASlowPullDoesNotUndoARollback`, `TestARememberedCommitDoesNotTakeTheCacheBack` and
`TestTheLaterCommitWinsAlsoIfTheEarlierPullEndsMeanwhile`.
