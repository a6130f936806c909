# A resume that did not start over

Found by: a tester of the clients, on real daemons.

**How it showed.** A download by a branch's name was broken off, and the branch moved. `wget -c` then exited 0 with the old version's head and the
new one's tail. At the endpoint of a second `kettle run`, so did `curl -C -`.

**The cause.** The daemon answered such a resume with 200 and the whole file, in the belief that a client then starts over or fails. Wget skips as
many bytes as it has, and appends the rest. A job's endpoint kept no record at all, since its commit never changes; but the next job's does.

**The fix.** The resume gets 409, like any other range that could join two versions. A job's endpoint uses the same ledger, in a folder of its
user's, and redirects a `HEAD` to the commit as the daemon does, so that the hub's own clients resume there.

That missed a download which goes from the daemon to a job, or between jobs with different homes. So the daemon keeps a second ledger for the whole
machine, to which jobs report. It is not their only one, since a job must work without the daemon. It stops only resumes, or a job that holds an old commit as `main`
would stop other users' reads by ranges.

So a closed range can still finish at one endpoint what another began, which `TestNoClosedRangeJoinsWhatAJobAndTheDaemonHaveSent` shows. Such a request cannot be told
from the read of a Parquet file's footer, and to refuse those for everybody on the machine, for a week after any job had held an old commit, was judged worse.

**The cost.** A client that could have started over now fails, and its partial file has to be deleted. For a week after a user's jobs have held two
versions of a file, they can read its end by ranges only under the commit's name. A job's first download of a file by a branch costs two syncs, and up to 2 s if the daemon is paused.

**The tests.** `TestNoResumeJoinsTwoCommits`, `TestNoResumeJoinsTheCommitsOfTwoJobs`, `TestNoResumeJoinsWhatTwoEndpointsOfAMachineHaveSent` and
 `TestAJobThatCanRecordNothingResumesNothing`.
