# Records that could not be read

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** Reads of a machine's catalog, or of its pins, failed for a moment. A pull of its addition exited 3, and one of its pinned release 4.

**The cause.** It replied to the search as a machine does that has nothing.

**The fix.** It marks its reply as partial, and logs that, so it counts as a machine that is away.

**The cost.** While one listing stays unreadable, unknown identifiers exit 5. A listing that is read, and found damaged, is still removed; only those of pins, and [of additions](an-additions-only-listing.md), have a second copy.

**The test.** `TestAListingThatCannotBeReadIsNoAnswer`.
