# Pruning a later revision

Found by: a tester of the clients, on real daemons

**How it showed.** A repository was deleted, and a recurring `pull --to DIR --prune` was answered from a pin of an older commit. It removed the later commit's files, which
the hub no longer had. And a job that held an old commit pruned, from a shared cache, the snapshot that a newer job had just pulled.

**Cause.** Only the cache asked whether the answer was current, and it took a job's commit for one that the user had named.

**Fix.** A folder is not pruned by an answer that may be out of date, unless the target names a commit, an identifier or a published tag. The files are named. A pull of a name
that its job holds prunes no cache, and says so. It also says if the cache's ref means another commit.

A tester of this fix found two more ways into a folder: a slow pull that ended after a later one, and a job. So nothing is pruned if another pull has recorded a
leftover since this one's lookup. And a job asks the origin whether the name still means its commit.

**Cost.** In an outage a folder keeps another revision's files until the next pull, and a pull fails if one is in its way. The paths that were asked for are still replaced.
To prune a cache in a job, name the commit. A job's `--prune` of a folder costs a lookup, and up to 30 s in an outage.

**Tests.** `TestAnAnswerFromMemoryPrunesNoFolder`, `TestAJobPrunesNoLaterJobsSnapshot`, `TestASlowPullPrunesNoLaterRevisionFromAFolder` and
`TestAJobPrunesAFolderOnlyWhileItsCommitIsCurrent`.
