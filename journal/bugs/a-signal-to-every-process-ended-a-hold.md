# A signal to every process ended Python's hold

Found by: an independent test of clients.

**How it showed.** Slurm and systemd signal every process of a job. A program that handled `USR1` inside `with kettle.hold(...)` lost its folder within two seconds, and nothing was raised.

**Cause.** The hold is a shell under `kettle run`, and the shell died. An earlier fix gave it a session of its own, which helps only against a signal to the group. `kettle watch` ended at `TERM` in the same way.

**Fix.** The shell ignores every signal that it can, and `watch` ignores `HUP`, `INT`, `QUIT`, `ABRT` and `TERM` when the package sets `KETTLE_WATCH_OWNED`. Both end when they read a line, or when their input closes.
Closing alone would not do, since a forked worker has the pipe too. A flag was the first idea, but an older program would refuse it. `hold` also raises at the end of its block if its command has ended early.

**Elsewhere.** The guard of `kettle run` already catches these signals. `pull` and `publish` should end at one, and raise.

**Cost.** `kill` of such a `watch` needs `-9`.

**Tests.** `test_a_folder_outlasts_a_signal_to_every_process` and `test_a_hold_that_has_ended_early_raises`, in tests/python/calls.py. Both failed before.

**A regression.** A second tester found that a forked worker raised as it left the block, since only a parent can ask about its child. Only the process that began the hold asks now: `test_a_forked_worker_may_leave_the_block`.
Signal 34, which Go leaves to the C library, and those of crashes such as `SYS`, still end `kettle run`. The block then raises at its end.
