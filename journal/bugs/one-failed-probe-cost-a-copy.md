# One failed probe cost a copy

Found by: an independent test of origins.

**How it showed.** A mirror gave one anonymous request 503, or the hub gave 429 to its API and to anonymous callers. A public file then cost the site 2.00 copies.

**The cause.** Any failure of the anonymous probe meant "private", so the file was stored under an owner that the next, public listing did not have.

**The fix.** [The probe can say "unknown"](../yes-no-or-unknown.md), after a second try. A mirror's files are then guarded, under the owner that a public listing of that commit has.
The resolver's listing of one file cannot name its repository, so there the request fails for now, and the endpoint goes on as for any failing hub.

**Other places checked.** Registries, which had the same mistake.

**The cost.** While the hub limits both a token's API and anonymous callers, the endpoint does not serve that token from the swarm.

**The test.** `TestAFailedAnonymousProbeDoesNotMakeAFilePrivate`.
