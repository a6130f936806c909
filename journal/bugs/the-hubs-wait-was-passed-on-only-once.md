# The hub's wait was passed on only once

Found by: an independent test.

2027-01-10

**How it showed.** With the hub's quota spent for 290 s, the endpoint's first answer had that `Retry-After`, and the second had none.

**Cause.** A node remembered a rate limit for 30 s, and the coordinator tells each asker only once.

**Fix.** The limit is remembered for as long as the hub says, or until the hub's next listing.

**Test.** `TestARateLimitIsRememberedUntilItsPauseOrTheNextListing`.
