# A pin that was away

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** The hub had deleted a release that one machine had pinned. While that daemon restarted, pulls elsewhere exited 3 or 4.

**The cause.** A search for a pin that had not heard from everybody in 2.5 s counted as finding none.

**The fix.** A node tells the fleet when it pins a public release, and every node keeps the name in its ledger. If any node that replies to a search has it there, and
a member or a site is missing, the pull waits, says so, and asks the hub and the fleet again every two seconds.

To wait after every refusal would let one machine that is off hold up each mistyped name.

A tester of this fix found that the wait also hid the refusal from a pull under way, which took it for a slow hub and went on. Now a private pull ends,
a commit that has gone is treated as before, and a public pull delivers nothing more while it waits (`TestAPinThatMayBeAwayRenewsNothing`).

Another found that, once a machine had been retired, every mistyped revision of such a name waited. The news is now of each revision, and not of the whole repository.

**The cost.** While any site or machine is [away](machines-that-are-long-away.md), the refusal of a revision that has ever been pinned takes 45 s, and then gives exit 5, with both reasons (`TestTheWaitForAPinEnds`). `pin` can
take 2.5 s longer. Nodes that were away when the pin was made do not know of it, so one that was there has to reply.

**The test.** `TestARefusalIsNotFinalWhileAPinIsAway`.

[The names of a pin](the-names-of-a-pin.md) says how it answers for revisions that its own node did not know.
