# A pin that outlasted its patience

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** `pin` for many machines exited 5 for any release that took over about 25 s to hash, and said that healthy machines did
not answer. So did every retry.

**Cause.** A pin hashes its release. The machines said every second that they were at work, but only a first or a last answer renewed
`--patience`.

**Fix.** A machine says when its action has begun, and each such word renews the patience. One that falls silent is given up as before.

**Then.** A tester of this fix hung one machine's disk, and the command waited for ever, without a word. A machine whose store has hashed
and copied nothing for 90 s now says so, and is named as having failed. See `TestAMachineWhoseDiskHangsDuringACommandIsNamed`.
The next tester kept that machine busy with other pulls, which hid the hang. Only work on the pin's own files counts now:
`TestAPinsProgressIsThatOfItsOwnFiles`.

**Cost.** A hung disk is named after 90 s, where it was after 23. The reply has one more field.

**Tests.** `TestAMachineThatIsCarryingOutACommandIsWaitedFor`.
