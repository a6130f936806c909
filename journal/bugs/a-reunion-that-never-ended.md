# A whole site still took itself for split

Found by: an independent test of the fixes for drains.

2027-01-09

**How it showed.** Seven machines were split four to three for longer than `--give-up-after`, and the four restarted as the cut healed. Unknown identifiers exited 5, and `drain --undo` waited, until `give-up`.

**The cause.** A secession counted each returning machine as it joined. The four first gathered at a coordinator of their own, which then took the later roster of the three, with its secession.
They had joined already, so nobody counted them.

**The first attempt** also counted those that were there when a roster was taken. Of 96 simulated schedules, 3 still failed, all with two machines awaited: a coordinator without a majority counted one, and then yielded.

**Not built:** ending a secession once nobody is away. Drained machines and presumed seeds are never listed as away, so a side that lacked only those would end it at once.

**The fix.** A coordinator notes who has returned, at a join and when it takes a roster, and counts them once it has a majority or goes on. A member names a secession only after it has heard such a coordinator.

**Elsewhere.** A machine is still missed if it saves the other side's roster and restarts again before any majority has counted it. Its disk then looks like that of one which seceded and said goodbye.
That happened in 77 of 224 schedules with a second restart within 0.7 s, and `TestASecessionEndsThoughTheLargerSideRestartsTwice` is expected to fail.

**An attempt at that** saved with the roster that the machine had yet to be counted, and 29 still failed: by then it had an unconfirmed vote, and a voter is never counted. Counting those could count one machine twice,
which would end the doubt too soon. That trades a wait for a wrong answer, so it was dropped.

**The cost.** None.

**The test.** `TestASecessionEndsThoughTheLargerSideRestartsAsTheCutHeals`. The cut must heal within about half a second of the restart: 10 of 60 such schedules failed before the fix.
