# No room while one restarts

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** One of two other machines was full, and the other was away for three seconds. `publish` exited 6 at once.

**The cause.** It asked whether all the machines that had answered were full.

**The fix.** It now waits, and says why, unless every member of the roster and every site has answered. `drain` does the same.

**The cost.** Beside full machines, the failure comes only once an absent one is dead. While a site is down or a member is paused, the command waits.

**Test.** `TestAPublishDoesNotLackRoomWhileAMachineIsAwayForAMoment`.
