# A slow clock undid a refusal

Found by: an independent test of the core.

**How it showed.** A machine missed a token's refusal, and came back with its clock 50 s behind. In the next outage that token got the private weights on every machine.

**The cause.** The latest word wins, and a node worked out the age of a saved yes by its present clock.

**The fix.** A yes is saved with the time of the machine's boot, by the same clock. If that no longer fits, the yes counts as up to a day older, but no older than a refusal that it took back.

**An attempt that failed.** Doubting every yes from before the daemon's start broke `TestARefusalThatTheHubHasTakenBackStopsNobody`.

**Other places checked.** A refusal that was dated over a minute ahead was dropped, and now counts for a day. A slow clock still stretches `--access-grace` by its error.

**The cost.** A caller who was refused and then let in on a machine that had missed the refusal waits in an outage, once that machine has been rebooted or upgraded.

**The test.** `TestAYesByAnotherClockOverrulesOnlyTheRefusalThatItTookBack`.
