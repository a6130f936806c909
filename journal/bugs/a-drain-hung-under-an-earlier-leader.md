# A drain hung while 0.2.0 led the voters

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** In a rolling upgrade, `drain` on an upgraded machine never ended, and advised `give-up`.

**The cause.** It asked the leader to take its disk off the register. 0.2.0 has no register, and refused each time.

**The fix.** The machine also enters that record in its own table, and hands it to the coordinator before the drain ends. Every release passes on records that it does not know.

**The other way round**, a tester drained a machine of 0.2.0 under an upgraded coordinator. It never resigned, so the site's next restart waited for it. The coordinator now strikes any member that is drained,
keeps nothing and has no vote, while the voters have a leader.

**The test.** `TestAResignationNeedsNoLeaderThatKnowsIt`, `TestADrainedMachineThatNeverResignsLeavesTheRegister`.
