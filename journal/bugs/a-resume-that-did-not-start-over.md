# A resume that did not start over

Found by: a tester of the clients, on real daemons.

**How it showed.** A download by a branch's name was broken off, and the branch moved. `wget -c` then exited 0 with the old version's head and the
new one's tail. At the endpoint of a second `kettle run`, so did `curl -C -`.

**The cause.** The daemon answered such a resume with 200 and the whole file, in the belief that a client then starts over or fails. Wget skips as
many bytes as it has, and appends the rest. A job's endpoint kept no record at all, since its commit never changes; but the next job's does.

**The fix.** The resume gets 409, like any other range that could join two versions. A job's endpoint uses the same ledger, in a folder of its
user's, and redirects a `HEAD` to the commit as the daemon does, so that the hub's own clients resume there.

That missed a download which goes from the daemon to a job, or between jobs with different homes. So the daemon keeps a second ledger for the whole
machine, to which jobs report. It is not their only one, since a job must work without the daemon. At first it stopped only resumes, to spare other users' reads by ranges, and
`curl -r` still joined two versions. It now judges every range, but for those of clients that are known to keep none (`TestNoClosedRangeJoinsWhatAJobAndTheDaemonHaveSent`).

Two more ways were found by the recorded check and a tester of this fix: a step of the clock past the week, and a first part from another machine or under another token.
The machine's ledger now forgets nothing until it is full, which cures the first for resumes.

For the second, a resume was made to need a record of its own version. That was undone. It refused `bytes=N-` on a branch that had never moved, which is plain use: 4 of 527 requests in a
calm run of the recorded check. And it still joined two versions once anybody on that machine had begun the new one. A stranger's resume and an honest read are the same request.
[The fleet is now asked](a-first-part-from-elsewhere.md) instead.

The first fix also refused a later job the footer of a Parquet file, which had worked. Clients that are known to keep no parts are now let through in a job (`TestALaterJobMayReadAFootersRange`).

**The cost.** A resume by a branch's name is refused on a machine that has ever sent another version.
A client that could have started over now fails, and its partial file has to be deleted. For a week after a machine's endpoints have sent two
versions of a file, clients other than those can read its end by ranges only under the commit's name. A job's first download of a file by a branch costs two syncs, and up to 2 s if the daemon is paused.

**The tests.** `TestNoResumeJoinsTwoCommits`, `TestNoResumeJoinsTheCommitsOfTwoJobs`, `TestNoResumeJoinsWhatTwoEndpointsOfAMachineHaveSent` and
 `TestAJobThatCanRecordNothingResumesNothing`.
