# One broken link hid two sites from each other

Found by: an independent test of several sites.

**How it showed.** The link between two coordinators dropped all packets, and the other 15 between their sites worked. Neither site could pull the other's releases.

**The cause.** Only coordinators answered polls, and every member sent the caller back to the one that it could not reach.

**The fix.** After that has failed twice, the caller asks the member to `Forward` the link. Both sites need this release.

**Other places checked.** Names already go through any member. A coordinator that reaches no node of the other site has no such way round, since its own members do not call for it.

**The tests.** `TestACoordinatorOutOfReachIsPolledThroughAMember` and `TestAMemberForwardsAnotherSitesPolls`.

**A first attempt failed** on real daemons. Once one site's polls were forwarded, the other called their sender back at every attempt, and so never asked a member. The caller now gets every other turn.
