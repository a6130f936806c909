# Leaving a stream early never returned

Found by: an independent test of b7b3db12.

2027-01-10

A program that left a loop over 8,000 files hung for ever. The package signalled the command and waited, while the command was blocked in writing to a pipe that nobody read.

The package now reads and discards that output until the command has ended. Closing the pipe would not do, since a forked worker may have it too. `tests/python/failures.py` shows it.
