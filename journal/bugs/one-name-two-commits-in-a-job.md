# One name, two commits in a job

Found by: a tester of the clients, on real daemons

**How it showed.** `kettle run` was given two files of one repository, and the branch moved while the first was downloading. The job's `main` then had old
weights and a new configuration. And in a job that held an older commit, `kettle download` got the newest, and pointed the job's own cache at that.

**Cause.** Each target was resolved by itself, and a kettle command in a job goes to the daemon and not to the job's endpoint.

**Fix.** `run` keeps a table of what each held name means. Later targets go by it, and so does every `pull`, `path` and `run` in the job, which finds it through
`KETTLE_JOB_NAMES` and says so. The table is a file that ends with the job, so a shell that has inherited the variable is not held back for ever. Such
a pull says so even if it is quiet, writes no ref in any cache, and does not call its tag the latest. At first it did, as a tester of this fix found.

**Cost.** A job that wants the newest commit of a name that it holds must unset the variable. If the hub drops the held commit, such a
pull exits 8, as a refusal outranks memory. The job's folder, cache and endpoint go on. `TestAPullInAJobOutlivesTheCommitThatTheJobHolds` shows that.

**Tests.** `TestWhatANameMeansInAJobIsSaidAndNotWrittenToAnotherCache`,
`TestTwoTargetsOfAJobWithOneNameHaveOneCommit` and `TestAPullInAJobGetsTheCommitThatTheJobHolds`.
