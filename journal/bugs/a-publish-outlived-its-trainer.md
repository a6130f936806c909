# A publish outlived its trainer

Found by: an independent test of b7b3db12.

2027-01-10

A killed trainer's step was bound later, and retired the next run's, or joined that run's parts. It took only an idle forked worker. `kettle.publish` of a folder outlived its program with no fork at all.

**Cause.** The command learnt of its parent's end only from its pipes, which a forked child inherits.

**Fix.** A forked child lets go of the input of each command that changes a name, and such a command also ends when its parent changes. The first alone misses a fork by C code. The second alone misses an `exec`, and a parent that dies as the command starts.
`kettle.publish` and `kettle.alias` now run in the same way, and so also outlast the signals that their program handles.

**Test.** `killed` in `tests/python/failures.py`.
