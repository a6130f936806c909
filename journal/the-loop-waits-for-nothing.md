# The loop waits for nothing

2027-01-05

## The problem

The loop's queue held 256 events, and posting to a full queue blocked. A comment said that the loop must not post to itself.
`resolver.Locate` did, so a release of a few hundred files that went through a helper stopped the daemon for good. The loop
also wrote the log directly, so a pipe that nobody read stopped it too. Both were found by testing from outside.

## The options

Only the last was built. The others do not remove the fault, so there was nothing to measure.

| Option | Why not |
|---|---|
| Correct `Locate` | The next such call would again pass every test in which the queue is not full. |
| A second method for posting from the loop | Somebody has to choose the right one. |
| A queue with no bound, and a bound on the links alone | Chosen. |

The bound was only ever for the links, whose pace another machine sets. It now lives in the inbox, which the loop never calls.
Everything else that posts has a worker or a caller behind it. Methods that wait for the loop are on a type of their own,
which the parts that run on the loop are not given. Four such methods had to move off those parts.

## What else the loop touches

A call graph from `Loop.Run` (SSA with variable type analysis, run once by hand) reached 1,660 functions. They do no file I/O,
and their only system calls read counters. They make four channel sends, each into room that was set aside for it. They take
14 locks, none of which is held during I/O while the loop runs.

## The watchdog

It counts failed checks and not elapsed time, so SIGSTOP costs one check. Thirty checks leave time for a restart before
`--dead-after`. The stacks go to the data folder as well as the log, since a blocked log is one reason to need them.
