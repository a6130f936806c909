# Sound gateways declared a hoard, and each brought in everything

Found by: CI's simulation, when a change to reports drew its schedules afresh.

**How it showed.** Six of a rack's eight machines are throttled in mid-release. Up to 1.39 copies entered the rack, against a limit of 1.25. Before the change, 4 of 24 seeds broke the limit too, but none of the test's four.

**The cause.** A gateway declares a hoard if its pieces stay with it while its uplink is full and sends little. "Full" meant that data waited on any link, and data always waits on a link to a throttled mate.
So one sound gateway declared a hoard, and the other brought its pieces in again. The second then saw its own pieces stay, and declared one too.

**The fix.** Data that waits for a neighbour which is slow itself no longer shows that the uplink is full. On the same 24 seeds at most 1.10 copies enter. The table's rows with slow uplinks did not change.

**The test.** `TestARackGoesOnWithoutAllItsGateways`, unchanged, fails without the fix. `TestDataForASlowMateDoesNotMakeAHoard` shows the rule alone.

**A first attempt** left slow mates out of those that wait for the pieces. That ended the second declaration but not the first, and 3 of the 24 seeds still broke the limit.
