# A part named two keepers of one rack

Found by: an independent test of racks and sites.

2027-01-09

**How it showed.** `publish --part 2/2` twice said that the release was kept on two machines of one rack, in a site with two. No script repeats it.

**The cause**, by reading. A later part checks and names the first two keepers that the coordinator lists, and there may be a spare third.

**The fix.** It takes two from different racks, if the list has them.

**Elsewhere.** Part 1 has a copy in each rack before the tag is bound. If one of those is lost and replaced in the other rack before a later part looks, that part names the two that there are.

**The cost.** None.

**The test.** `TestAPartNamesKeepersInTwoRacksThoughThereIsASpareCopy`.
