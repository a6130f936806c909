# Recruits that stalled

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** A keeper died, and the three machines with most room could not reach the other. No fourth was ever asked, although three healthy ones stood by.

**The cause.** At most four machines hold room for one release, and nothing ended a stalled copy before two were whole.

**The fix.** If another machine could try, the stalled one that was asked last gives way. The earlier ones go on, since they may only be in a long step that shows no progress.
A machine in the rack of a stalled one is asked after the others.

**The cost.** While a release's only source is hung, one machine after another tries for half a minute.

**Tests.** `TestALostCopyIsReplacedHoweverManyBetterMachinesStall` and `TestACopyThatShowsNoProgressForLongStillEnds`.
