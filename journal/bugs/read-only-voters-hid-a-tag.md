# Voters that were replaced while read-only hid a tag

Found by: an independent test of the voters.

2027-01-09

**How it showed.** Five voters were replaced while their disks took no write. After a power cut they started first, as the voters, denied a later tag and bound it again.

**The cause.** A voter that was dropped for failing counted as having saved the change.

**The fix.** It does not, so one old disk at least leads to the new voters. Voters that have restarted also hear [the register](../a-register-of-disks.md).

**Elsewhere.** A failing disk need not save its promise of a new epoch. The register covers that too.

**The test.** `TestVotersThatAllFailToSaveAreReportedAndCanBeGivenUp`.
