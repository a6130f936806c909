# `drain` let the only voter go

Found by: an independent test of the voters.

2027-01-09

**How it showed.** Two machines of three were stopped. On the third, `unpublish` and `drain` exited 0. After its wipe, the tag was back.

**The cause.** `drain` did not wait for relief on a machine that was alone.

**The fix.** It has the voters strike its disk from [the register](../a-register-of-disks.md), and waits until it has no vote. Only the last machine of a site need not. A lone machine also confirms no `unpublish` now. At first the wait named nobody. It now names the machines on the register that could take the vote.

**Elsewhere.** [The wait that ran out](a-drained-voter-was-waited-for.md) was in the same function. A daemon that stops still waits only 4 s, but promises nothing.

**The test.** `TestTheLastMachineThatRunsIsNotDrainedUntilAnotherHasItsVote`, `TestADrainThatWaitsForALostMachineNamesIt`.
