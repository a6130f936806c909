# A worker with a login of its own

Found by: the author of the fix for [`run` and its guard, killed together](run-and-its-guard-killed-together.md).

**How it showed.** A worker under `su -` had closed its descriptors. `run`, its guard and the rest of the job were killed at once, and the
worker's folder was deleted.

**Cause.** The login gave it a new keyring, so the job's keyring died, and the job looked like one that had ended.

**Fix.** Each second the guard adds the IDs of its descendants to its note. If the keyring is gone and one of those is in use, the hold gets
the week of a job whose fate is unknown. What is left is a worker that the guard has not seen, or whose ID means nothing in the daemon's
namespace. That has no fix: it carries no mark of its job, so the node sees just what it sees after a job that was killed whole, whose hold
must end.

**Cost.** The guard lists `/proc` once a second, and reads each new process once. If an ID is used again while the daemon is down, a job
that was killed whole keeps its hold for a week, or until `kettle unhold`.

**Tests.** `TestAWorkerThatHasLeftItsJobsKeyringKeepsItsFiles`. `TestAWorkerWithALoginOfItsOwnKeepsItsFilesThoughTheRestOfItsJobIsKilled`
shows what is left.
