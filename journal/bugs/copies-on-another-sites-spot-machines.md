# Both copies were on another site's spot machines

Found by: an independent test of the core.

2027-01-09

**How it showed.** One site of a fleet had only spot machines. While the lasting machines of another restarted, or were full, its `publish` and `drain` exited 0 with both copies on those. The release went with them.

**The cause.** Spot machines count as lasting in a site that has no others, and their coordinator described them so to other sites.

**The fix.** It marks them as makeshifts. A site with lasting machines never chooses one, and away from home a lasting copy never gives way to one. Their copies still count, or every other site would call their own releases lost.

**The cost.** Such a publish waits or exits 6. A keeper's description has a new field, which a coordinator of 0.2.0 neither sets nor reads.

**The test.** `TestASiteOfSpotMachinesKeepsNoReleaseOfASiteWithLastingOnes`.
