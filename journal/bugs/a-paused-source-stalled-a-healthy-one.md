# A paused source stalled a healthy one

Found by: an independent test of the clients.

2027-01-09

**How it showed.** One user's registry answered 429 or 503, with `Retry-After: 600`. Another user of that machine pulled the same shards from a healthy hub, and waited until her timeout.

**Cause.** The coordinator pauses a whole release, so most files got no lease. Their first route had therefore never failed, and the node went on reporting the paused release for them.
The node did note a 429, but by the token alone, which is the same for all who have none.

**Fix.** The node notes every pause for the release that got it, or for a token at the hub, and at once reports another caller's want for each file that has one.

**Other places checked.** Pulls on other machines report their own release, and were never held up.

**Cost.** None.

**Test.** `TestAPauseOfOneReleaseHoldsUpNoOtherThatHasItsFiles`.
