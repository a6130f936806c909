# A name that was given up

Found by: a tester of the fix for [a former name](a-former-name.md), on real daemons.

**How it showed.** The hub stopped leading from a repository's former name to its present one. After one pull by the former, an outage closed the present one: to that token if it was private, and to all if it
was public and the former name had been pulled last.

**The cause.** That refusal looks just like access that was taken away, so it closed every name.

**The fix.** It still does, at once. But the hub has just answered, so the machine that was refused asks it about each other name with the same token, and tells the fleet of each yes. That reopens only
what another name's refusal has closed, and only for the same `_id`. It asks for a commit that the fleet knows, so that memory learns of no newer one whose files nobody has.

At first a refusal of the other name was dropped, so a repository that had turned private was served in an outage by its later name. It is now reported, and the names that were allowed are asked
about again (`TestTheRefusalOfAnotherNameIsReportedToo`, `TestTwoNamesThatAreGivenUpCloseNoThird`).

**The cost.** A search in the background for each refusal, now also of a caller with no token. For a repository that the fleet knows there are one or two more, and a lookup at the hub and a report for each other name.

**Still open.** Without that yes the name stays closed, since access fails closed (`TestAFormerNameThatIsGivenUpJustBeforeAnOutageClosesNoPrivateOne`).
A pull with no daemon never gets that yes, since it ends with the refusal. It could wait for one, which has not been tried.
The name also stays closed if one machine dates the refusal after the yes, since each dates it on arrival (`TestARefusalThatOneMachineHearsLateClosesNoNameThatTheHubHasConfirmed`). The report could carry its own time,
but a slow clock on that one machine would then weaken every refusal. That was not tried.

**Tests.** `TestAFormerNameThatIsGivenUpClosesNoPrivateOne` and `TestAFormerNameThatWasPulledLastAndGivenUpClosesNoPublicOne`.
