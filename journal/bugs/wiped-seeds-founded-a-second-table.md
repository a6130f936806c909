# Wiped seeds founded a second table

Found by: the project's own tests, as a known issue.

2027-01-09

**How it showed.** Two wiped machines with most seeds among them accepted a `publish` of a tag that was taken. If they were as many as `--bootstrap-expect`, they also denied every name.

**The cause.** They saw just what a new site sees, and a new site started by itself.

**The fix.** Only `kettle init` [founds a site](../a-register-of-disks.md). That is one more step for a new one.

**Elsewhere.** An order and `give-up` both start voters, and neither founds. Nor do records from another site.

**The test.** `TestWipedMachinesThatIncludeEverySeedBindNoTakenTag`, `TestWipedMachinesThatAreAsManyAsExpectedDenyNoTag`, `TestANewSitePullsAndKeepsOrdersAndPublishesOnlyAfterInit`.
