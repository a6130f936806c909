# A start let go of the last copy that an order kept

Found by: an independent test of backups and damaged records, and another of orders.

2027-01-09

**How it showed.** One machine had the only copy of an ordered identifier, on a disk below `keep-free`. It evicted that as it started, in two ways:
after one byte of its record had changed or the record could not be read, and after its table had lost the order's line while the rest of the site was off.

**The cause.** Both took a lack of knowledge for the end of the order. The record was thought to be replaceable, which is not so for an identifier.

**The fix.** The record is kept twice. While neither copy can be read, nothing is removed, as for pins; that ends once it is read or listed again, or no order needs it.
A copy from before the start that no goal has needed ends only after the table has caught up.

**Rejected.** Ending a copy only on a record of its order's end: an old table may have the end of an earlier order, or earlier terms.

**Elsewhere.** Pins, additions, holds and published copies had this already. A machine that starts without the label that an order selects lets go once it has caught up, since that is how an operator takes it out of an order.

**Cost.** A second small file for each version, which the first start makes. A machine whose label has changed keeps its old versions while its own site is out of reach.

**What that broke.** At first it waited for every site. An independent test of the fix found that a lost site then kept an ended order's files for good.
Other sites are now awaited only for an order that this one has never heard of: `TestALostSiteKeepsOnlyTheCopiesOfAnUnknownOrder`.

**The tests.** `TestOneDamagedRecordCostsAnOrderNoCopy`, `TestEverythingIsKeptWhileAnOrderedCopyHasNoList` and `TestAnOldTableEndsNoCopyUntilItHasCaughtUp`.
