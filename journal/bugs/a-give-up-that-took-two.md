# A give-up that took two

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** Two seeds of three were lost. `kettle give-up` exited 0, and names went on asking for it until it was run again.

**The cause.** After it had emptied the electorate, it asked which seeds were missing. The head count that had just failed was recent enough to answer, and a failed one names no seed.

**The fix.** It waits for a new count.

A tester of operations found the opposite too. Just after the coordinator had fallen silent, any failure to ask made it empty the electorate, and a healthy majority then waited for every member.
It now does that only if the registrar says that all have answered, and that it is still stuck (`TestAGiveUpWhileTheCoordinatorIsSilentKeepsTheElectorate`).

**The cost.** A quarter of a second.

**Test.** `TestOneGiveUpIsEnoughAfterMostSeedsAreLost`.
