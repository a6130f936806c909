# A public listing with a new date

Found by: a test that failed in CI or on starved cores.

2027-01-06

**How it showed.** `TestAnOutageUndoesNothingThatTheHubHasSaid` failed once on a busy machine: in an outage, a caller with no token got a
repository that had turned private, although its owner had pulled it since.

**The cause.** The coordinator gives a remembered listing the date of the hub's latest answer about that commit, even if the answer was
private. The public listing was then as new as the record that the repository is closed. That record is dated on the early side, by the
time that messages took, so a few milliseconds decided.

**The fix.** The coordinator notes whether the latest answer was private, and if so takes no older public listing unless it is pinned.
It costs nothing.

**The test.** `TestAPrivateListingDoesNotRefreshAPublicOne`.
