# One machine without a route slowed its whole site

Found by: a tester of the core, on real daemons.

**How it showed.** One machine could not reach another site, and waited for a release from there. Its healthy neighbour's import then ran at
30 KB/s, and neither pull said why. With one of two suppliers out of reach, 40 MiB took 13 to 28 s.

**Cause.** A link between sites had one record of health. After three failures it got one lease at a time, and most of those went to the
release with the least left, which was the stuck one. Suppliers were chosen without regard to failures.

**Fix.** Each pair of a member and a supplier backs off by itself, and is a last resort for ten seconds after a failure. A supplier that has
just failed others is chosen last. A pull whose every path fails says so.

At first that stalled pulls beside a healthy hub, as a tester of the fix found. Some pair was always out of its backoff, and took the last pieces before the origin was offered them. It kept them
from a third site too. A link with a failed path now gets only what the other sources leave, and members that have failed take turns after those that have not:
`TestImportsThatFailKeepNothingFromTheOrigin` and `TestTheOnlyMemberWithARouteGetsItsTurn`.

**Cost.** When no member can reach a site whose coordinator answers, every pair is tried, where one was before.

**Tests.** `TestAMemberThatCannotReachAnotherSiteHoldsUpNoNeighbour` and `TestASupplierThatFailsIsLeftAlone`. On real daemons the
neighbour's pull takes 0.3 s.
