# Each share added a pair of machines that would lose the release

Found by: a review of [shares](../shares.md).

2027-01-10

**How it showed.** It was read from the code. 64 ranks on 8 machines made most of the 28 possible pairs, so almost any two disks that were lost before a repair lost the release. In a large site they made 64 pairs.

**The cause.** A share's second keeper was chosen by the share's number, whichever machine was its first.

**The fix.** The machines of a name's ring are paired off across racks, and the second keeper is the partner of the first. Those 64 ranks now make 4 pairs among 8 machines, or 8 in a large site. A partner receives what its machine sends, so no link carries more than before.

**What is left.** A release that needs M machines cannot have fewer than M/2 pairs with two copies. A third copy would be a new feature. Repair does not keep to the pairs, since many sources and targets shorten the time with one copy.

**The test.** `TestManySharesDependOnFewPairsOfMachines`.
