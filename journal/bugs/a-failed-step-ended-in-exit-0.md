# A failed step ended in exit 0

Found by: an independent test of b7b3db12, and the known issues.

2027-01-10

A forked worker, a thread that outlived the main one and an `atexit` handler all exited 0 with their step unpublished. A publish from a signal handler could deadlock.

**Cause.** Only an `atexit` handler set the status. A forked worker skips those, Python ignores what threads and handlers raise, and nothing waits for a thread that a handler starts. The calls took locks that the interrupted code could hold.

**Fix.** The first publish wraps `os._exit`, `threading.excepthook` and `sys.unraisablehook`. The hooks count only exceptions that came through the publishing code, so one that the program catches changes nothing.
Where nobody heeds a status (a pool's worker) or waits for a thread (an exit handler), the call waits for its step. `multiprocessing.util.Finalize` was no way out: it runs before the worker's threads end, and cannot change the status.
Callers take no lock any more, except the one that keeps forks away from a starting command, and a wait gives that one up.

**Cost.** In a pool's worker, a step no longer overlaps with the next.

**Test.** `tests/python/failures.py`.
