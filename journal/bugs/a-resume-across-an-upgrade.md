# A resume across an upgrade joined two versions

Found by: an independent test of upgrades.

2027-01-09

**How it showed.** A download by a branch broke off under 0.1.0, and the branch moved. After the upgrade, `curl -C -` exited 0 with half of each version.

**The cause.** The conversion deleted the old ledger, since its names are hashes from which today's cannot be made.

**The fix.** A request can make the old name. The conversion keeps the last version of each, in `resumes.earlier`, and that counts while today's ledger has no record.

**What it leaves.** Only the daemon's endpoint is covered. A download that was begun or resumed at a job's, across that upgrade, gets what the hub would give.

**The test.** `TestNoResumeJoinsWhatAnEarlierReleaseSent`.
