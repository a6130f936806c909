# A voter with a full disk was dropped

Found by: an independent test of the fix.

2027-01-09

Of three machines, one had a full disk. The site went down to two voters, so the loss of one more machine stopped names and orders.

[An earlier fix](other-sites-that-spent-the-reserve.md) left every full machine out of the ranking once two had room. Now they rank last, and fill the seats that are left, as long as those with room are a majority.
Without that bound, three full voters of five would refuse publishes. The cost is that such a site has three voters, not five. The coordinator's candidates come from the same ranking.

`TestAFullVoterKeepsASeatThatNobodyElseCanFill` shows it.

**That only put it off.** On real daemons the voter was then dropped after about 67 tags in place of 25. Its reserve was spent, so its disk counted as failing, and the ranking left those out. `status` said nothing.
Now a failing machine ranks after the full ones, under the same bound, and every member's `status` names it. While it cannot save, the loss of another voter still stops changes, since none may rest on one disk.
But they go on as soon as it has room, with no need for the lost machine or for `give-up`.

A failing voter also used to make the leader drop a briefly silent one at once. It still takes part in elections, so there is no such hurry.

`TestAVoterThatHasSpentItsReserveKeepsItsSeatAndIsReported` shows it. Two tests had demanded the drop, and now demand a replacement as soon as there is one.
