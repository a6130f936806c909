# One machine's 403

Found by: a tester of the fix for pins, on real daemons.

**How it showed.** One machine's requests got 400, 402, 403 or 451, as from its own proxy. A healthy neighbour that asked at the same time was given that
refusal, and so an old pinned commit.

**The cause.** Every lasting failure of an agent was passed to all who waited.

**The fix.** A refusal that carries no sign of being the hub's own goes to its agent alone, and the next asker gets its turn. Eight that agree
speak for a crowd, [as for an outage](a-turn-for-each-asker.md).

At first that left out 401, 404 and 410, as another tester found (`TestOnlyARefusalWithTheHubsCodeIsSurelyTheHubs`).

**The cost.** Up to eight lookups, one after another, where the hub does refuse a crowd in that way.

**The test.** `TestARefusalThatMayBeForOneMachineIsGivenOnlyToThat`.
