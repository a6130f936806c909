# A worker that outlived its launcher got another commit

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A job's command left a worker running. A second later, `kettle path NAME` gave that the newest commit, while `KETTLE_PATH` was still the held one.

**Cause.** `kettle run` removed the file of the job's names as it returned, although the guard keeps the job until its last process ends.

**Fix.** The guard removes it. A nested job took that file as the sign that the outer endpoint still runs, and now goes by the outer cache.

**Other places checked.** The cache and the endpoint still end with the command, so a hub client in such a worker fails loudly.

**Cost.** One more variable in the job.

**Test.** `TestAWorkerThatOutlivesItsLauncherStillGetsTheHeldCommit`.
