# A goodbye that came before the majority

Found by: the author of the fix for changes of votes, by a random search.

**How it showed.** One machine was lost, and others were stopped in good order just as the coordinator changed. The survivors were left
without a majority, although they and the leavers had been one.

**Cause.** The new coordinator answered each goodbye as it came. Without a majority at that moment, it could not take the lost machine's
vote along with the leaver's.

**Fix.** For its first 1.5 s, a coordinator without a majority holds goodbyes back, and counts the leavers as present.

**Cost.** A daemon that is stopped just then takes that much longer.

**Tests.** `TestNoRandomRestartBesideALossStallsASite`.

Goodbyes that wait can then fall due together, and each takes several passes over the roster. So one tick answers 256 at most (`TestOneTickAnswersABoundedNumberOfGoodbyes`).
