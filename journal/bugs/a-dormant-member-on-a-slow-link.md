# A dormant member that could not join again

Found by: the author of the fix for changes of votes, by a random search.

**How it showed.** A member that had been out of reach for three times `--dead-after` joined again and again, and never got a heartbeat.

**Cause.** The coordinator hung up on a dormant member at every tick. A first report that took longer than a tick to follow its `Join` never
arrived.

**Fix.** It hangs up only when the member becomes dormant.

**Cost.** None.

**Tests.** `TestADormantMemberCanJoinAgainOverASlowLink`.
