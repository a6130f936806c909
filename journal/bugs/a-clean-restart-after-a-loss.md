# A clean restart after a loss

Found by: the author of the fix for a tie after goodbyes.

2027-01-06

**How it showed.** One machine of seven lost power. Two seconds later the rest were stopped one by one, and started again. Pulls went on, but names waited for the
lost machine or for `kettle give-up`.

**The cause.** The last goodbye takes the silent machine's vote in the roster, and the electorate follows after a head count. That count waited for the silent
machine's poll: its shortcut also counted the voters that had left, and it hoped for seeds that had left too. The coordinator had stopped by then.

**The fix.** A count waits only for answers that can matter, and a registrar that is leaving waits for a count that is due.

A tester showed that this covered only a coordinator that stops last. One that stopped first, or with all the others, handed over on names before the
roster took the silent machine's vote. The survivor then had one vote of two, and was not the chair. So now every daemon that stops first tells the registrar, which
polls the members, and drops from the electorate those that do not answer. That needs a majority, and they vote again once they answer. To drop silent voters at all times was
rejected: a short cut, followed by one crash, would then stop a site of three.

A tester of that showed that the lost machine may be the registrar. So a daemon that had a majority a moment ago waits for the next one (`TestARestartJustAfterTheCoordinatorIsLostKeepsTheMajority`).

**The cost.** A daemon with a namespace stops up to a second later if a member is silent, and up to three if its coordinator is. Each stop costs one poll of the members.

**Tests.** `TestACleanRestartThatBeginsWithTheCoordinatorOutlastsALostMachine`, `TestACleanRestartInAnyOrderOutlastsAMachineThatWasJustLost` and
`TestASiteRecoversByItself`, "from a clean restart just after a machine was lost".
