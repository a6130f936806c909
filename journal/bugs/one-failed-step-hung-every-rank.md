# One failed step hung every rank

Found by: an independent test of b7b3db12.

2027-01-10

Two ranks logged a failed step's error and went on. Each call that raised published nothing, and timing chose that call. So the ranks left out different steps, and waited for each other for ever. A failure on one rank alone did the same.

| Option | What goes wrong |
|---|---|
| Raise at a fixed call, and publish nothing | A rank that has heard the error from `wait` leaves nothing out, and the others do. |
| Raise at any call, and publish all the same | If nobody catches the error, the ranks exit with different steps under way, and wait for those. |
| **Both: raise at the second call after the failure, and publish its step** | Nothing, if every rank fails. |
| For a failure on one rank, name it with the next step | A rank that waits for each step never gets there, since its next collective needs the others. |
| Let a failed rank attend as a part that spoils the whole | A rank that tries again meets the spoiler of its last attempt. |
| **The failed rank repeats a notice, with its attempt's number, until all have failed** | A rank that is killed tells nobody, as before. |

The notice leaves nothing behind at the coordinator that could end a later run's parts. The others first got code 2, and the recorded check objected: after a rank's timeout, nothing is wrong with their arguments. They get 5.

**Cost.** With several ranks, the call that raises an earlier error now publishes. The others fail 5 s after the first, and a failed rank's exit can take 10 s longer.

**Tests.** `TestARankThatHasFailedEndsTheOthersOfItsAttemptHoweverLate`, `TestRanksThatHaveAllFailedStopSayingSo`, and `tests/python/failures.py`.
