# Measuring an uplink while things close

Found by: the independent review of 068da50.

**How it showed.** In review, and then in unit tests. A daemon panicked if its uplink turned out slow while a file with a
queued upload was being opened again. And a node could report a negative rate, which the coordinator takes for a garbled
message and bans.

**The cause.** `easeUplink` read the pieces of a file that was not loaded yet. And the transport closes a socket before it
reports the link's end; in between the kernel's count of delivered bytes reads as zero, which was taken for a step back.

**The fix.** A file that is not loaded is skipped, and the count never falls. It costs nothing.

**Tests.** `TestASlowUplinkSurvivesAFileThatIsBeingReopened` and `TestASocketThatHasJustClosedDoesNotMakeTheRateNegative`.
