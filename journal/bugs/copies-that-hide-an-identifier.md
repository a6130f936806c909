# Copies that hide an identifier

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A user uploaded four copies of another's added release, pulled them and deleted them. A pull by the identifier
then failed, although the release was still there.

**The cause.** A search prefers listings that have an origin, and a pull gave up after four of them had been refused.

**The fix.** The pull goes on for as long as it is offered repositories that it has not tried. Nodes offer last those that the hub has
refused that caller before, so the next pull does not try them again.

**The cost.** The first pull asks the hub once about each deleted copy.

**The test.** `TestDeletedCopiesDoNotHideAnAddedRelease`.
