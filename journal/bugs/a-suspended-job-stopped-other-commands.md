# A suspended job stopped every other command

Found by: a review of the fix for Ctrl-Z

**How it showed.** With no daemon, a scheduler that stopped every process of the first command's job made all others on that store wait.

**Cause.** They share its embedded node, which has the lock on the store.

**Fix.** A command that has seen that node suspended for 5 s kills it and starts another. A kill loses nothing that was verified, and the first command goes on when it is resumed. Resuming the node instead would run part of a job that the scheduler has stopped. Another user's node, and one frozen by its cgroup, are still waited for.

**Elsewhere.** The look goes on throughout a call, so it also covers a command that had begun before the suspension.

**Test.** `TestASuspendedJobHoldsUpNoOtherPullWithoutADaemon`.
