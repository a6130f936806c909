# An hour after the guard

2027-01-08

**The problem.** If `kettle run` and its guard are both killed, a worker may survive without the lock. To find out, each job got a kernel keyring, and its guard read all of `/proc`
every second. That [took about 200 lines](bugs/run-and-its-guard-killed-together.md), worked in few containers, and still lost the folder of a worker with a login of its own.

| Option | A surviving worker | A job that is killed whole |
|---|---|---|
| Keyring and list of processes (up to 1e4ae05) | Keeps its folder, unless it has a login of its own and is hidden | Frees its files at once; in most containers after a week |
| End the hold with the lock | Loses its folder | At once |
| A week | Keeps it | 140 GB for a week, for each release; the disk fills with nobody on call |
| **An hour** | Has an hour to open its files, which then stay readable | An hour |

The hour is a judgement, and was not measured. The second case is the common one, since it is every scheduler's last resort, and the first needs two well-aimed kills. A deleted lock
file still gives a week, because the whole job may be running.

**Cost.** On a disk with room for one model, the job after a killed one waits or exits 6, unless an epilog runs `kettle unhold`.

**Looked at again, 2027-01-09.** Both outcomes are [known issues](../docs/known-issues/jobs.md), with tests. Curing both needs a mark that every descendant inherits and none can drop. These were reasoned about, and not built:

| Mark | Why not |
|---|---|
| A cgroup for each job | An ordinary user under Slurm, or in a container, may not make one. |
| The cgroup that the job is in | It shows death only where the scheduler gives each job one, and a daemon in a container does not see it. |
| A PID namespace, whose end kills the workers | It needs root or a user namespace, and changes what MPI and `sudo` see. |
| A seccomp listener, which hangs up after the last process | It needs `no_new_privs`, which breaks `sudo`, and is lost when the daemon restarts. |

**Reversed, 2027-01-09.** The keyring is back, with the hour in place of the week where there is none. [The bug's entry](bugs/run-and-its-guard-killed-together.md) says why.
