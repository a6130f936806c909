# A repair that awaited a term

Found by: a test that failed in CI or on starved cores

**How it showed.** `TestALiarIsBannedAndThePullCompletes` hung on a busy machine. Stopping its process for a second makes it hang every time.

**Cause.** After a pause the coordinator opens a new term, and awaits every member's acknowledgement. No audit began meanwhile, in case an awaited member had a right copy. The liar went on reporting and
never acknowledged the term, so it was neither heard nor ever dead.

**Fix.** An audit waits only five seconds for members that are present. For silent ones it waits as before.

**Cost.** None.

**Test.** `TestAMemberThatAcknowledgesNoTermDoesNotStopARepair`.
