# Workers of a killed job

Found by: the independent review of 068da50.

**How it showed.** After SIGKILL of `kettle run`, a launcher's workers ran on while their folder was deleted. So did a command that had
changed its user.

**Cause.** Only `run` had the holds' locks, and the kernel was asked to kill only the command. That request does not reach the command's
children, and is dropped when the command changes its user.

**Fix.** Letting the command inherit the locks is not enough, because Python and sudo close descriptors that they do not know. So `run`
starts a guard, which has the locks, starts the command, and adopts its orphans. If `run` or the guard is killed, the other kills every
process of the job, and keeps the locks until all have ended. When the command ends by itself, `run` returns its status, and whatever
it left running keeps the hold. The command inherits the locks as well, which helps if both are killed at once.

**What was left.** If both were killed at once, and a worker had closed the locks, nothing remembered the job. [A second fix](run-and-its-guard-killed-together.md) does.

**Cost.** One more small process for each job. A job that leaves something running for ever, such as an agent, keeps its hold until that
is ended, and `run` returns a second later.

**Tests.** `TestNoWorkerOutlivesTheHoldOfAKilledJob` and `TestAWorkerThatOutlivesItsCommandKeepsItsFiles`.
