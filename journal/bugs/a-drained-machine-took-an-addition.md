# A drained machine took an addition

Found by: an independent test of kept files.

2027-01-09

**How it showed.** `drain` exited 0, a user's `add` then did too, and the machine was wiped as planned.

**The cause.** Only publishing looked at the mark.

**The fix.** `add`, `pin` and an order by identifier fail there. The mark is read in the same turn that writes the record, and `drain` waits for that turn before it looks. So of an `add` and a `drain` that overlap, one fails.

**The test.** `TestADrainedMachineTakesOnNothing`, `TestAnAdditionThatADrainOvertakesIsNotConfirmed`.
