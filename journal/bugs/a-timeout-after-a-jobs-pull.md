# A timeout after a job's pull

Found by: the recorded check of the promises.

**How it showed.** The `--timeout` of `kettle run` ran out just after its files were ready. It exited 1 with "context deadline exceeded", and not 5.

**Cause.** It then asks the daemon for its hub, and that error was not explained as those of the pull are.

**Fix.** It is now.

**Cost.** None.

**Test.** `TestAJobWhoseTimeRunsOutAfterItsPullHasTimedOut`.
