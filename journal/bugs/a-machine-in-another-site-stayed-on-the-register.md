# A machine in another site stayed on its old site's register

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A machine was moved to another site as the guide said, with no drain. After the old site's next restart, publishing waited for it until `give-up`. Nothing had warned.

**The cause.** A disk takes a new number in a new site, and left no word of its old one.

**The fix.** It writes a record of its departure, which reaches the old site with the rest of the table. That site's coordinator strikes the disk if it has kept its address, under a leader of a founded epoch.
If the coordinator hears the old disk instead, as when the move was rolled back, it enters it afresh and the record no longer applies.

**What was tried.** Each simpler rule is unsafe in a simulated site of twelve, with three voters rolled back.

| Rule | What goes wrong |
|---|---|
| Strike without a leader | Sites exchange large tables in parts, so the departure can come before a tag that only that disk has. |
| Strike whatever the new address | A snapshot that boots in another site speaks for an original that is only off. |
| Do not enter it afresh | Late news of a move that was rolled back strikes the disk at its next stop. |

**What stays open.** After a move to another address, `status` warns and the site needs `give-up`. It needs that too if it has no leader by then, was never founded, or does not hear the new site. So the guide now says to drain first.

**Elsewhere.** [A disk that a backup overwrites](an-overwritten-disk-stayed-on-the-register.md) leaves no word either.

**The cost.** One record for each move, with a new field. Earlier programs pass it on and ignore it.

**The tests.** `TestAMachineThatMovesToAnotherSiteLeavesTheRegister`, `TestAMoveToAnotherSiteHidesNoTag` and `TestACopyInAnotherSiteHidesNoTagOfItsOriginal`.
`TestAMachineThatMovesToAnotherSiteAndAddressLeavesTheRegister` is expected to fail.
