# A reused address denied an addition

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** The only machine with an addition was off, and another member got its address. The site denied the identifier.

**The cause.** Any member at an address counted as the machine that had left it.

**The fix.** If a disk that has moved, or an empty one, takes the address, the entry is marked as displaced, and only its own disk strikes it out. A wiped keeper looks like a newcomer, so after one, an unknown identifier exits 5.

**Elsewhere.** The same happened while the machine was still in the roster, whose entry the mover took over. An empty disk was first known by its edition of zero, but the oldest converted rosters have that too, so `Join` now says it.

**The test.** `TestAMachineIsRememberedThoughAnotherDiskHasItsAddress`, and `TestMachinesThatSwapTheirAddressesLeaveNoDoubt`.
