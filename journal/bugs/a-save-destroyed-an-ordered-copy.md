# A save over a delivery destroyed an ordered copy

Found by: an independent test of kept files.

2027-01-09

**How it showed.** Root pulled an ordered release and saved over it. `keep` still counted the machine, and with the hub down the release could not be pulled.

**The cause.** The store knew of pins, additions and published copies, and not of orders.

**The fix.** It knows of [all four alike](../one-meaning-of-kept.md). An order is met only once its files have inodes of their own, and those of earlier orders get theirs at the start.

**The cost.** Without reflinks, a pull or a hold of an ordered release takes a copy.

**The test.** `TestAnOrderedCopyIsSharedWithNoDelivery`.
