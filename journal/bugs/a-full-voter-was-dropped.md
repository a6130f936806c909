# A voter with a full disk was dropped

Found by: an independent test of the fix.

2027-01-09

Of three machines, one had a full disk. The site went down to two voters, so the loss of one more machine stopped names and orders.

[An earlier fix](other-sites-that-spent-the-reserve.md) left every full machine out of the ranking once two had room. Now they rank last, and fill the seats that are left, as long as those with room are a majority.
Without that bound, three full voters of five would refuse publishes. The cost is that such a site has three voters, not five. The coordinator's candidates come from the same ranking.

`TestAFullVoterKeepsASeatThatNobodyElseCanFill` shows it.

**Still open.** This only puts it off. On real daemons the voter is now dropped after about 67 tags in place of 25, and 0.2.0 drops it after 167. By reading, a spent reserve makes the disk count as failing, which `rank` leaves out.
