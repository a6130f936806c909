# A keeper that had lost its record and its receipt dropped a release

Found by: a review of [the receipts](../a-receipt-for-each-promise.md), and reproduced by an independent test.

2027-01-10

**How it showed.** `names/kept` and `names/receipts` were deleted on both keepers while they were stopped. A `gc` just after the start removed the release, whose tag was live. Losing the record with the table, or with the catalog, did the same.

**The cause.** Record, receipt and table are all in `names/`, so one slip takes all three. And a receipt was of use only beside the table and the catalog.

**The fix.** A second receipt lies in the store, beside the bytes, and receipts have the binding. If the list of files is gone too, the copy counts as one whose record cannot be read: nothing is removed until another machine has supplied the list.

Removing nothing of a live tag for a while after a start that finds `names/` damaged would need a way to tell damage from a worker that never kept anything, and a table to say what is live. A clock would then end the protection.

**What is left.** Someone who deletes the record and both receipts has turned the copy into cache.

**The tests.** `TestKeepersWhoseRecordsWereDeletedWhileStoppedRemoveNothing` and `TestAKeeperThatHasLostAllButItsStoreRemovesNothing`.
