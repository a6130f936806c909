# An ordered identifier lost its listing

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** An identifier was ordered, and its addition was then removed, or its tag retired. The files stayed and the order counted as met, but every pull exited 3.

**The cause.** The listing went with the addition or the tag.

**The fix.** A listing by which an ordered identifier is pulled is not forgotten. One that has been lost, as under 0.2.0, is made again from the order's record, if it is public and the order has all its files.

**The test.** `TestAnOrderedIdentifierOutlastsItsAdditionAndTheCatalog`.
