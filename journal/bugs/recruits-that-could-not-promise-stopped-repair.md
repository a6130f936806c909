# Recruits that could not promise stopped a repair

Found by: an independent test of the core.

2027-01-09

**How it showed.** Three workers with full disks were asked in turn to replace a lost copy. Empty machines that joined later were never asked.

**The cause.** A recruit counted as relied on from its attempt to write the promise, even if that failed. So it would not [give way](recruits-that-stalled.md), and three filled all places.

**The fix.** Nobody relies on a copy whose first record has failed, be that a promise or a proposal.

**The test.** `TestALostCopyIsReplacedHoweverManyMachinesCannotWriteTheirPromise`.
