# An interrupt that was swallowed

Found by: a tester of the clients, on real daemons

**How it showed.** While `kettle run` was in the foreground of a terminal, `kill -INT` of it never reached the job.

**Cause.** A terminal sends Ctrl-C to the command too, and a second one makes many programs stop without saving. Go does not say who has sent a signal, so `run`
took every such signal for the terminal's.

**Fix.** On a terminal, `run` keeps one more process in its group, and asks whether that has had the signal too. If it has not, the signal was for `run` alone,
and is passed on.

**Cost.** One more small process for a job on a terminal, and 0.2 s before such a signal is passed on.

**Test.** `TestAJobOnATerminalGetsEachInterruptOnce`.
