# The simulation charged messages by their size in memory

Found by: a review of the simulation.

2027-01-09

**How it showed.** Each new field of a report drew every schedule afresh. With encoded sizes, two tests failed on seed 3.

**A needless takeover.** Six ports of a rack failed, and the coordinator, in another rack, sent only 1.4 MB in one second. It stepped down on that verdict, which it dropped 5 s later.
One that still sends 1 MiB/s now stays for 8 s, until its uplink has been tried again. `TestARackGoesOnWithoutAllItsGateways` and `TestOneSlowSampleOfAnAmpleUplinkCausesNoTakeover` show it.

**A late takeover.** Real heartbeats are smaller, so 10 KiB/s just carries an idle site of 20. The coordinator was found out only by the first release, and 22 of 100 schedules took over 1.3 times the floor.
It then got no answer in time, and elected itself again.

| Change | Late, of 100 |
|---|---|
| A coordinator that has stepped down waits four times as long for answers | 19 |
| A session counts as behind if even its last heartbeat has not arrived. Delayed acknowledgements might fool that, so it was not kept. | 6 |
| Until pieces have moved, one review of congestion is enough | About 5 |
| **The first and the third** | 4, and 16 of 150 in a later draw |

In the late runs that I read, the word that it has stepped down waits 3 s in its own queue, and the weak machines then end 3 to 4 s after the rest. So four seeds of `TestACoordinatorOnAWeakUplinkStepsDown`
pass or fail by luck. It is now expected to fail, and `TestASiteAroundAWeakSeedIsSeldomLate` judges the spread of 72.
