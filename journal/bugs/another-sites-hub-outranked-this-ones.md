# Another site's hub outranked this one's

Found by: the project's own list of known issues.

**How it showed.** In an outage, a site that remembered a commit from its own hub was given a later one from a site with another hub.

**The cause.** A site's memory was trusted if two of its members used one hub, whichever that was.

**The fix.** It outranks this site's own only with evidence that the hubs are one: the same address, the same `_id` for that repository, or a commit that both have listed alike.

A site of 0.2.0 names no hub, and is trusted as before. The fix first missed that, so an upgraded site preferred its own older commit. An independent test of the fix found the case missing from `TestWhoseMemoryStandsIn`.

**Other places checked.** Refusals still count across sites, since ignoring one would open what it closed.

**The cost.** Sites that reach a mirror with no `_id` by different addresses keep their own older commit in an outage, with the usual warning, until their coordinators have seen a commit in common.

**What stays open.** A site that remembers nothing of the name still takes the other's. If its own hub has never answered it, one hub by two addresses and two hubs send exactly the same messages. Refusing would end pulls from another site in an outage, which are promised.

**The tests.** `TestASiteWithAnotherHubDoesNotStandInForThisOne` and `TestWhoseMemoryStandsIn`.
