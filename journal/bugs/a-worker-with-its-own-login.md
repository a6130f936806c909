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

**A second attempt.** The guard now reads the newest process ID from `/proc/loadavg` every 10 ms, and looks only at the IDs that are new. With a real `su -`, and everything else killed as soon as the worker had printed a line,
the worker kept its files in 10 runs of 10, against 3 of 10 before, on a machine with a load of over 100. It costs each job 100 short reads a second (`TestAGlanceFindsANewWorkerAndASurveyForgetsAnEndedOne`).

The window cannot be closed. The guard would have to hear of a fork before the child runs. `ptrace` and a seccomp listener do that, and both take away the privileges that `su` and `sudo` need; the kernel's process events need root, and come afterwards.
Nor can the node look afterwards: its sandbox hides other users' processes, and to count any new process ID as a survivor would keep the room of every killed job from the next one.
