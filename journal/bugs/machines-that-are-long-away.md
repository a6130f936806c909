# Machines that are long away

Found by: the author of the fix for ["no" without asking](no-without-asking.md).

2027-01-06

**How it showed.** Fifteen minutes after the only machine that had an addition went away, a pull of its identifier exited 3.

**The cause.** A machine that had left the roster counted for just that long. The reason given was that it cannot be told from one that was retired. But the
operator can tell, and `kettle give-up` is how they say so.

**The fix.** The roster's edition lists the machines that have left, with or without a goodbye, until each is back or the operator gives up. So every member has the list, and
saves it. While it is not empty, no identifier is unknown. That replaces three separate memories of who had left lately.

The list at first named four machines, and knew of a goodbye only once the machine was dead. [Who is away](who-is-away.md) has what replaced that.

**The cost.** In a site that has ever lost a machine, a pull of an identifier that nobody has exits 5 and not 3, until the operator gives up. The pull names the machine, and first waits two minutes for it. That limit is new, and also applies while a site is down.
The edition and the roster file have a new part.

**Tests.** `TestAnIdentifierThatNobodyKnowsIsNotAwaitedForEver`, `TestAMachineIsAwayUntilItIsBackOrGivenUp`, `TestAnIdentifierIsNotUnknownWhileItsOnlyHolderIsLongAway` and
`TestARestartOfItsSiteDoesNotMakeAnIdentifierUnknown`.
