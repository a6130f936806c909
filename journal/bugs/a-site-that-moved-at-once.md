# A site that moved at once

Found by: a tester who attacked an earlier fix on real daemons.

**How it showed.** Three healthy machines were given new addresses together. The site never used the origin or published again, until
`kettle give-up`.

**Cause.** Votes belong to addresses, and since [only a majority decides](only-a-majority-decides.md), addresses that refuse connections keep
theirs. Every voter was running, but as a newcomer.

**Fix.** A node's saved roster says which address it had, and the node names that when it joins. Once the members that are present would be a
majority under their old addresses, the coordinator renames them all in one step. Renaming each as it joins would leave a minority's disks
with rosters that differ under one edition. A node whose new address has a vote already casts that one, and hands its own only to the
node that left that address. So the roster never shrinks, and addresses that DHCP has shuffled cannot make two majorities.

**Cost.** One more field in `Join`. A data folder that was copied to another machine can stand in for its original while that is out of reach.

**Tests.** `TestASiteThatMovesAtOnceKeepsItsMajority`, `TestAMinorityThatMovesStaysAMinority`, `TestAMachineMayMoveToAnothersOldAddress`.
