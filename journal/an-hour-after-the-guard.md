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
