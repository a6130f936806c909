# Orders that were given together passed their limit

Found by: an independent test of the limits.

2027-01-09

**How it showed.** Concurrent `keep` commands stored 257 orders.

**Cause.** Each command counted in its own machine's table, and the voters' leader took whatever came.

**Fix.** The leader counts too, and decides orders one after the other.

**Other places checked.** Two sites can still each take the last place. Both orders then stand, since a merge drops nothing that was confirmed, and no message is bounded by that number.

**Cost.** Concurrent orders are committed in turn.

**Test.** `TestOrdersThatAreGivenTogetherStayWithinTheLimit`.
