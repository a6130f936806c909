# Most of a site moved, and its coordinator stayed

Found by: the recorded check of the promises.

**How it showed.** Four machines of seven lost power and came back at new addresses. All were members again, and the site never regained its
majority. If they had been killed instead, it took a minute.

**Cause.** A vote followed its disk only if the old address had no session, and a coordinator without a majority ends none. And once the
first move had made a majority, the other old addresses were awaited until `--dead-after`, for what they might hold.

**Fix.** An old address is free if it is silent and is not in the middle of joining. It is not awaited while its disk is present elsewhere,
as it was when it left.

**Cost.** None.

**Tests.** `TestMostOfASiteMayMoveWhileItsCoordinatorStays`.
