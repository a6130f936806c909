# A clean restart after a loss

Found by: the author of the fix for a tie after goodbyes.

2027-01-06

**How it showed.** One machine of seven lost power. Two seconds later the rest were stopped one by one, and started again. Pulls went on, but names waited for the
lost machine or for `kettle give-up`.

**The cause.** The last goodbye takes the silent machine's vote in the roster, and the electorate follows after a head count. That count waited for the silent
machine's poll: its shortcut also counted the voters that had left, and it hoped for seeds that had left too. The coordinator had stopped by then.

**The fix.** A count waits only for answers that can matter, and a registrar that is leaving waits for a count that is due.

**What is open.** A tester showed that this covers only a coordinator that stops last. One that stops first, or with all the others, hands over on names before the
roster takes the silent machine's vote. The survivor then has one vote of two, and is not the chair. A registrar should drop silent voters as soon as a leaver would leave
no strict majority. That has not been tried, and is a known issue (`TestACleanRestartThatBeginsWithTheCoordinatorOutlastsALostMachine`).

**The cost.** Up to a second of the two that a daemon has for its goodbye on names.

**Test.** `TestASiteRecoversByItself`, "from a clean restart just after a machine was lost".
