# `pin` failed for a single file under an order

Found by: an independent test of the core.

2027-01-09

**How it showed.** Under `keep ID` of one file, `pin ID` always exited 5, and `ls` showed the file twice.

**Cause.** The order titled it by the file's identifier, and the catalog by that of a folder of it. `pin` found no listing for the first.

**Fix.** The order uses the catalog's title, as additions already do. Its record is unchanged, and there is no cost.

**Test.** `TestAnOrderedFileIsPinnedByItsIdentifier`.
