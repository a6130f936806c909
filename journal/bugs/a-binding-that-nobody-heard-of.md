# A binding that nobody heard of

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** A coordinator was paused during its own `publish`. Another machine published other files under that tag, and exited 0. The coordinator woke
and bound the tag too. From then on the tag, and the name without a tag, failed with exit 8.

**The cause.** A binding counted from the moment that one registrar had it in its memory. The head count before it could be as old as the pause.

**The fix.** Checking the count's age again would only move the window: the pause, a cut or a crash can come just after the binding. So a new binding is
*tentative*. The publisher has a majority save it, which also brings back what they know, and confirms it only if that shows no rival. Of two rivals, at least
one sees the other. A majority then saves the confirmation, and a tentative binding that turns up later does not count. Its publisher gets exit 2.

A pull of a tentative tag takes the same step before it answers, so that no tag is delivered and then lost. A pull without a tag passes over tentative ones.

**The cost.** A publish spreads twice: one more sync of each member's disk, and half a second more while a site is silent. Bindings have a new field, and
older ones count as confirmed. Rivals that see each other before either is confirmed both fail, and the tag is a conflict. If a loser's publisher has died, its
files are kept until the tag is unpublished.

**What the first version broke.** A tester of this fix found two faults. A node without a majority delivered a tentative binding, with the usual note, and the tag
could then come to mean other files. That now exits 5. And a pull of `NAME@IDENTIFIER` tried for ever to confirm a binding that had a rival. It needs no confirmation,
and the attempts of any other pull now end.

**Tests.** `TestABindingThatNobodyHeardOfDoesNotSpoilAConfirmedTag`, `TestABindingThatNobodyHeardOfIsNotDelivered`,
`TestATagWithTwoTentativeBindingsCanBePulledByIdentifier` and `TestALookupConfirmsATagWhosePublisherHasDied`.
