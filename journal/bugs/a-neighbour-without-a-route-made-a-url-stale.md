# A neighbour without a route made a URL stale

Found by: an independent test of origins.

**How it showed.** A machine with no route to a server asked for a URL first. A healthy one joined its lookup, and was given the replaced file from memory.

**The cause.** For any origin but the hub, one agent's failure counted for all who waited.

**The fix.** Memory answers only a member that has failed itself. Once one has, the others get their turns at once. Eight speak for the rest only if the server itself has failed them, since silence may be a whole rack's.
After twelve seconds, those who have failed no longer wait for the others.

**Other places checked.** Registries and object stores had the same rule, and have the same fix. A download still needs the coordinator's leave, so more agents cost no second copy.

**The cost.** A silent server is tried by every asker, and all but the first wait about ten seconds longer for memory.

**The test.** `TestANeighbourWithoutARouteDoesNotMakeAURLStale`.
