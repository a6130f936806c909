# An ordered identifier was not counted as kept

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** After `keep ID` on one machine and `rm ID` on the adder, `drain` exited 0 beside the only copy. While that machine was stopped, the site denied the identifier.

**The cause.** `drain` and the roster each had their own list of what is kept, and neither had orders.

**The fix.** They share one, which has what is ordered by identifier and has no origin. An order for a repository or a tag does not count, since its origin or its keepers answer for that.

**The cost.** Such an order stops the drain of every machine that it selects.

**The test.** `TestAnOrderedIdentifierOutlastsItsAdditionAndTheCatalog`.
