# Voters that all failed to save were never replaced

Found by: an independent test of the voters.

2027-01-09

**How it showed.** The disks of all five voters of eleven machines turned read-only. Publishing waited, `status` said nothing, and `give-up` did not help.

**The cause.** No old voter could save the change that would replace them. They still had a leader, so the coordinator saw no trouble.

**The fix.** The coordinator names voters that cannot save, and `give-up` then chooses others. They are not replaced without it, since [none of their disks would lead to the new ones](read-only-voters-hid-a-tag.md).

**Elsewhere.** A write that hung was never a failure, so such a voter was neither replaced nor reported. After 30 s it now is.

**The test.** `TestVotersThatAllFailToSaveAreReportedAndCanBeGivenUp`, `TestAVoterWhoseDiskHangsIsReplaced`.
