# A give-up that was obeyed long after it had ended

Found by: a tester of operations, on real daemons.

**How it showed.** The coordinator froze, and the operator ran `give-up` on another machine, where it ended under a new coordinator. When
the old one woke, it declared the healthy machines dead. Behind a cut, it and the sender were a second majority, and took a second copy.

**Cause.** The first request had waited in the frozen coordinator's socket, and was obeyed whenever it was read. Just after a pause, every
member that has turned to another coordinator looks absent.

**Fix.** The coordinator answers a request with a ticket, and obeys only if that comes back within 5 s, pauses included. The member returns
it only while the operator is asking. After a pause, as after its start, a coordinator gives up no silent member until that has had the time
to come back.

**Cost.** `GiveUp` has a field, and takes one more round trip.

**Tests.** `TestAnOldGiveUpIsNotObeyed` and `TestACoordinatorThatHasJustWokenGivesNobodyUp`.
