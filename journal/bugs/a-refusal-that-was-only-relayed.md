# A refusal that was only relayed

Found by: a tester of the clients, on real daemons.

**How it showed.** The hub refused a revoked token's request for `refs`, with which llama.cpp starts. In the next outage the same client got the weights.

**The cause.** The endpoint passed the refusal on without a lookup, so the fleet never heard of it.

**The fix.** After a relayed read of a repository gets 401, 403 or a 404 that may mean the repository, the node looks that up with the same token.

**The cost.** Up to four of the site's shared lookups each five seconds, for which the client waits, five seconds at most. At first each refusal cost a whole listing, as a tester
found (`TestRelayedRefusalsShareALookup`).

A refusal that comes within those seconds is covered by the last lookup; a tester found that it was at first swallowed
(`TestARegistrysRefusalIsFollowedByTwoLookups`).

**The test.** `TestARefusalThatIsOnlyRelayedIsRemembered`.

For a while that fix made a job's endpoint panic when it passed on the refusal of a listing (`TestAJobPassesOnTheRefusalOfAListing`).
