# A drain vouched for an old daemon

Found by: an independent test of kept files.

2027-01-09

**How it showed.** Beside a daemon of 0.1.0 that had the only copy of an addition, `drain` said that no addition depended on the machine.

**The cause.** The command makes that claim itself, and that daemon never looks.

**The fix.** The command asks for the status first, and exits 2 if the daemon is too old to state its protocol.

**The test.** `TestADrainDoesNotVouchForAnEarlierDaemon`.
