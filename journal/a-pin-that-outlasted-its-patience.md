# A pin that outlasted its patience

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** `pin` for many machines exited 5 for any release that took over about 25 s to hash, and said that healthy machines did
not answer. So did every retry.

**Cause.** A pin hashes its release. The machines said every second that they were at work, but only a first or a last answer renewed
`--patience`.

**Fix.** A machine says when its action has begun, and each such word renews the patience. One that falls silent is given up as before.

**Cost.** A machine whose disk hangs in the middle of a pin is waited for until the command is interrupted, as a local `pin` would be. The
reply has one more field.

**Tests.** `TestAMachineThatIsCarryingOutACommandIsWaitedFor`.
