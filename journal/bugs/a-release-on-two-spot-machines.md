# A release was confirmed on two spot machines

Found by: an independent test of the voters.

2027-01-09

**How it showed.** While the three lasting machines of a site restarted, `publish` exited 0 with two spot keepers. Those vanished, and the release with them.

**The cause.** The membership called a site all spot as soon as its last lasting machine had said goodbye.

**The fix.** Spot machines count as keepers only while [the register](../a-register-of-disks.md) has no other disk. The publish waits.

**Elsewhere.** Repair and the samples for other sites use the same list. Spot machines still coordinate and use the origin meanwhile, which loses nothing.

**The test.** `TestSpotMachinesKeepNoReleaseWhileTheLastingOnesAreStopped`.
