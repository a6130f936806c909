# A coordinator that heard nobody wrote off every spot machine

Found by: the simulation, and then an independent test on real daemons.

2027-01-10

**How it showed.** In a site of two lasting machines and some spot machines, the coordinator was cut off. It fetched the whole file again: 2.0 copies.

**The cause.** A sitting coordinator wins a tie, so one vote of two counted as having heard its majority. Every spot machine then seemed silent for 3 s.

**The fix.** The short timeout needs over half of the voters, throughout. Requiring every lasting machine would let one dead machine undo the short timeout.
A probe that is refused now also counts as an answer, so a spot machine that restarts and is then briefly cut off keeps its pieces.

**The tests.** `TestACoordinatorThatWinsOnlyATieWritesOffNoSpotMachine`, and a new row of `TestASpotMachineThatIsNotWhollySilentForThreeSecondsCostsNoCopy`. The cut on real daemons now costs 1.25 copies.
