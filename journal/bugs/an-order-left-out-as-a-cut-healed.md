# An order was left out just as a cut healed

Found by: the recorded check.

2027-01-09

**How it showed.** [Wiped seeds that were cut off](a-site-left-out-an-order-of-its-wiped-seeds.md) had taken an order. For a moment after they rejoined, `kettle keep` on the other side exited 0 without it.

**The cause.** The site stopped doubting its list when the membership heard the seeds. The coordinator gets their tables a few round trips later.

**The fix.** For that doubt, a member is absent until the coordinator has once had all of its present run's table.

**Elsewhere.** A site with no namespace and no order yet exchanges no tables, so its coordinator awaits none. There the listing machine asks the seeds itself. Other sites and `unkeep` use the same doubt.

**The cost.** A list can wait a moment longer after a change of coordinator. In a site that has never had an order or a namespace, it waits 2 s for a seed that is silent and not yet dead.

**The test.** `TestASiteLeavesOutNoOrderOfWipedSeedsThatHaveJustRejoined`.
