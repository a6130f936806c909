# `run` and its guard, killed together

Found by: the author of the fix for [the workers of a killed job](workers-of-a-killed-job.md)

**How it showed.** After a SIGKILL of both `kettle run` and its guard, as from `pkill -9 -f kettle`, a worker ran on and its folder was deleted.
A job that was simply running lost its folder too if its lock file was deleted.

**Cause.** A free or missing lock was taken as proof that the job had ended. But launchers close the descriptors that they do not know.

**Fix.** The end of a job is now stated, and not inferred. Each job has its own lock file, named in the hold's record. The guard writes a note into
it before the first process, and clears it after the last. A free lock with a note means that nobody saw the end.

That is also how every job ends whose control group is killed, as at Slurm's time limit, so the node needs to know whether anything survived:

| Evidence | Verdict |
|---|---|
| A variable or a resource limit, looked for in `/proc` | The daemon's sandbox, its container and `hidepid` all hide other users' processes. |
| The process group or session | Launchers start their own. |
| A control group or a PID namespace | Only root can make one. |
| A seccomp listener, which hangs up with the last process | It forbids `sudo`, and is lost when the daemon restarts. |
| **A session keyring of the job's own** | Chosen. Every descendant inherits it, the kernel destroys it with the last, and any user in any namespace can ask whether its number exists. |

Where there is no keyring, or the lock file has gone, the hold gets a week, which its user can end.

A worker that starts a login of its own leaves the keyring. That has [an entry of its own](a-worker-with-its-own-login.md).

**Cost.** A job in a container that is killed whole keeps its hold for a week, or until `kettle unhold` or a reboot. Each job needs an inode, a save of
the record as it starts and ends, and two of its user's keys. Keys that it adds to its session keyring end with it.

**Removed, and brought back.** 0.2.0 had [a fixed hour](../an-hour-after-the-guard.md) instead, which broke a promise either way: a worker lost its files after it, and a dead job kept its room for it.
No lock or descriptor can do better, since launchers close them, and the keyring is the only mark found that an ordinary user can make and a sandboxed daemon can read. It is back, with two changes.
A fate that is unknown gets the hour, and not the week. And `unhold` ends a job without a guard even while its keyring lives, because an unreaped process or a mount can keep that.
One case is worse than under 0.2.0: a worker with a login of its own that is under a second old gets no hour if all the rest of its job is killed.

An independent test of that found two faults. A seccomp filter that kills for `keyctl` killed the guard, so a job under any filter now gets no keyring, and a daemon under one lets a child try first
(`TestAFilterThatKillsForKeyringsKillsNeitherJobNorDaemon`).
And a worker with a login, in another PID namespace, passed for dead. Such a job now gets the hour (`TestAJobInAnotherPIDNamespaceMayHaveASurvivor`).

**Tests.** `TestAWorkerKeepsItsFilesThoughRunAndItsGuardAreKilledTogether`, `TestAJobKeepsItsFilesThoughItsLockIsDeleted`, and those in
`internal/storage/hold/orphan_linux_test.go`.
