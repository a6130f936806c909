# Spot machines took all the votes

Found by: an independent test of the voters.

2027-01-09

**How it showed.** A site was stopped cleanly, lasting machines first. The spot ones never returned, and publishing waited for them.

**The cause.** The ranking dropped the machines that were stopping before it asked whether any was lasting.

**The fix.** It asks [the register](../a-register-of-disks.md).

**Elsewhere.** The first voters after `give-up` use the same ranking, once the absent have been struck out.

**The test.** `TestSpotMachinesTakeNoVoteWhileTheLastingOnesAreStopped`.
