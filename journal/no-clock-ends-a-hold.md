# No clock ends a job's hold

**The problem.** When `kettle run` and its guard are killed together, nobody has said whether a worker lives on. [A keyring](bugs/run-and-its-guard-killed-together.md) tells, but a job in a container has none. Such a hold
got [an hour](an-hour-after-the-guard.md). Two expected failures showed that this was wrong both ways: a worker lost its files after the hour, and a dead job kept its room during it. A deleted lock file got a week.

**The rule now.** A hold ends when its job is seen to have ended, at a reboot, or by `unhold`. That alone would have made every killed container job a chore for the operator, so the node needed another way to see.

| Evidence | Verdict |
|---|---|
| The control group in place of the keyring | That was the plan, and it would have deleted 85 lines. But a job that is started from a shell shares its group with the shell, so its end would never be seen. The keyring sees that one. |
| The group's path | A container sees its own group as `/`. |
| The daemon reads the caller's group from `/proc` | Its sandbox hides other users' processes. |
| A read-only mount for each job, whose end the kernel knows | Only root can make one. |
| **The inode number of the group, beside the keyring** | Chosen. It is the same in every namespace, and any user can read whether a group has processes. |

The node searches `/sys/fs/cgroup` for that number, only for jobs whose guard was killed, and remembers the path. A group that is missing counts as ended only if the search began at the machine's root and met no error.
Any sign of life outranks an empty group, since a login can move a worker to another.

**A wrong guess.** An earlier entry ruled control groups out because only root can make one. The job need not make one: whatever kills jobs whole has already given each its own.

**What it costs.** Where the daemon sees neither sign, the room stays taken, where it used to come back after an hour. The next job exits 6 and names `unhold`. That covers a daemon in a container with a view of only its
own group, and containers on version 1. Version 1 was left out: it has no one tree, and no file that speaks for a whole subtree.

**Still a clock.** A hold whose record is lost lasts a week. That stands in for the lost time of a `kettle path --hold`. Its jobs are known by their lock files, and outlast the week. [That clock has since gone too](bugs/a-clock-ended-a-hold-without-a-record.md).

**Tests.** `TestAContainersJobThatIsKilledWholeFreesItsRoom` runs a real job in a PID namespace and a group of its own. `TestAJobWhoseEndNobodySawIsHeldUntilUnhold` and `TestAWorkerWithoutAKeyringKeepsItsFolder` cover the rest.
