# Hanging up on lookups

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester found it on real daemons. One user sent the endpoint a thousand requests a second for repositories that do
not exist, and hung up on each. After 25 seconds the node's loop was so far behind that it lost its site, and nobody's pull went on.

**The cause.** A lookup goes on for 30 seconds after its requests have left, so that a client which times out finds it ready. So
[a user's share of connections](a-users-share.md) bounded neither how many there were nor how fast they began.

**The fix.** At most 64 of each caller's go on with nobody waiting, and the oldest gives way. At first all callers had one pool, which
refused the newest, and a second tester showed that this kept an impatient client from ever getting a slow listing. A connection whose caller hangs up on a lookup stays counted for a second, or until
the lookup ends.

**The cost.** During its own user's flood, a client that times out begins its lookup again.

**The tests.** `TestLookupsThatNobodyWaitsForAreBounded` and `TestAbandonedWorkGivesWayOnlyToItsCallersNewerWork`.
