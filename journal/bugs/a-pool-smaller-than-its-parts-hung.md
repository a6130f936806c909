# A pool with fewer workers than parts hung

Found by: an independent test of the fix for [failed steps](a-failed-step-ended-in-exit-0.md), which had caused it.

2027-01-10

Two workers of a process pool never published four parts, and a daemonic process could not begin two parts and then wait for both.

**Cause.** Nobody heeds such a worker's exit status, so `publish_tensors` waited for its step. That step waited for parts which the same worker had yet to begin.

| Option | What goes wrong |
|---|---|
| Do not wait for one of several parts | The program exits 0 after a failed step, or after the pool has killed its workers. |
| Wait only until the part is stored | A part that never comes fails the others later, and nobody hears of that. |
| Wait unless the pool has tasks queued | It needs the pool's internals, and misses a task that begins two parts. |
| **Do not wait, and note the step where the parent reads it at exit** | The parent must have imported `kettle`. |

**Fix.** Importing `kettle` makes an empty memfd, which a worker finds among its parent's descriptors in `/proc`. The worker notes a step there before the call returns, and strikes it out once it has succeeded or its error has been raised.
So a worker that is killed leaves its step standing. A worker that finds no such log waits, as it does for a step with one part.

**Cost.** One descriptor for each process, and about 100 bytes in the parent for each such step.

**Test.** `POOL` in `tests/python/failures.py`.
