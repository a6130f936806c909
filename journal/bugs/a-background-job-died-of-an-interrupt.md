# A job died of an interrupt that its caller ignored

Found by: an independent test of jobs.

2027-01-09

**How it showed.** A script ignores `SIGINT` for what it starts with `&`. Under `kettle run`, the command did not, so Ctrl-C on the script ended it.

**The cause.** Every Kettle command catches `SIGINT` first of all. `run` asked whether it was ignored only after that.

**The fix.** It asks as the program starts, and tells its guard, which starts the command with `SIGINT` ignored. `run` still passes the signal on, for a command that catches it.

**Wrong guess.** The lead was that `nohup` failed. `SIGHUP` was inherited all along.

**What is left.** Go's runtime puts its own handler on `QUIT`, `USR1`, `PIPE` and most others before any of Kettle runs. `signal.Ignored` is false for them, and the linker refuses references to the table that has their old state.
The parent's mask does not tell, since shells change it after the fork. It would take cgo, which the static binary does without. That is a known issue.

**The tests.** `TestAJobIgnoresTheHangupsAndInterruptsThatItsCallerIgnored` and `TestAJobThatCatchesInterruptsGetsThemThoughItsCallerIgnoredThem`.

**Cost.** `kill -INT` no longer ends such a job unless it catches that, as without Kettle.
