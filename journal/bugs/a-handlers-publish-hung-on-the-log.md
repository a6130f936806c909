# A signal handler's publish hung on the log

Found by: an independent test.

2027-01-10

A trainer that logged in a tight loop, and published from its `SIGTERM` handler, hung in 9 runs of 12, past its `timeout`.

**Cause.** Python runs handlers inside a buffered write, with the stream's lock held. The thread that passes on the command's messages waited for that lock, and the step waited for the thread.

**Fix.** `log` prints each line on a thread of its own, and waits a second for it. The line is printed once the handler has ended.
To write to the descriptor would need no lock, but would bypass a `sys.stderr` that a notebook or a logger has replaced.

**Cost.** A thread for each message. A handler that has interrupted such a write waits a second longer for each message.

**Test.** `LOGGING` in `tests/python/failures.py`.
