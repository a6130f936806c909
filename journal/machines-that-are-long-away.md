# Machines that are long away

Found by: the author of the fix for ["no" without asking](no-without-asking.md).

2027-01-06

**How it showed.** Fifteen minutes after the only machine that had an addition went away, a pull of its identifier exited 3.

**The cause.** A machine that had left the roster counted for just that long. The reason given was that it cannot be told from one that was retired. But the
operator can tell, and `kettle give-up` is how they say so.

**The fix.** The roster's edition lists the machines that have left, with or without a goodbye, until each is back or the operator gives up. So every member has the list, and
saves it. While it is not empty, no identifier is unknown. That replaces three separate memories of who had left lately.

The list names four machines. Beyond that it only says that there are more, and then only `kettle give-up` empties it.

A tester of this fix found that a machine was not listed if a member had once come from its address, as a clone does, and that one which came back late at a new
address stayed listed. The first is mended (`TestAMachineIsAwayThoughItsCloneIsAMember`), and the dead of an older roster file now count too. That the list
overflows for good is a known issue. It has a fixed size so that editions can be compared, and a longer one was not tried.

For the second, a node that joined struck out its former address. The next tester showed that a clone then struck out its original, whose identifiers became unknown
(`TestACloneThatJoinsLateDoesNotPassForAMachineThatIsAway`). A wait is better than a wrong answer, so that was undone, and the late mover is a known issue. So is
that a new coordinator does not know of a recent goodbye, for which no cure has been tried.

**The cost.** In a site that has ever lost a machine, a pull of an identifier that nobody has exits 5 and not 3, until the operator gives up. That also holds
for a machine that was drained, since it may still have an addition. The pull names the machine, and first waits two minutes for it. That limit is new, and also applies while a site is down.
The edition and the roster file have a new part.

**Tests.** `TestAnIdentifierThatNobodyKnowsIsNotAwaitedForEver`, `TestAMachineIsAwayUntilItIsBackOrGivenUp`, `TestAnIdentifierIsNotUnknownWhileItsOnlyHolderIsLongAway` and
`TestARestartOfItsSiteDoesNotMakeAnIdentifierUnknown`.
