# Claims without syncs, and what the crash tests found

2027-01-04

A node must never count a torn piece as held, and must not fetch a verified piece twice. The usual answer
is to sync the data and then record it. That puts a sync before every record, or else batches records and
loses the last batch when the process is killed.

The store instead writes each claim right after its data, with no sync between, and hashes everything again
on recovery. Order then does not matter. The design already asked for that hashing after an unclean stop,
so ordered writes would have bought nothing, and they were not built. Syncs run once a second only to say
how much is durable.

The tests that cut the power before every operation, and fail every operation, found two bugs on their first
run, in code that had passed its tests on a real filesystem.

- A seal renamed the data, made it read-only, and then synced the directory. A cut could keep the mode and
  lose the rename, leaving a partial file that the node could not open for writing. The mode now changes last.
- So that a full disk would not stop a delivery, a failure to rewrite the header of sealed data was ignored.
  But data borrowed from another key has no sealed header yet, and its seal was forgotten at the next start.
  The failure is now ignored only if the old header says the same.

One wrong guess: that size and modification time were enough to notice a user's edit of a hard-linked
delivery. Both can be put back. The change time cannot, but every new link moves it too, so it cannot tell an
edit from a delivery. The store therefore hashes again whenever it has moved. The first delivery is free, and
a later one costs a parallel pass.
