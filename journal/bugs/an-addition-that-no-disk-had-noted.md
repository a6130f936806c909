# A site denied an addition that no disk had noted

Found by: the project's own tests, as a known issue.

2027-01-09

**How it showed.** `add` exited 0 after 5 s though most disks had failed to save the roster. After a power cut with the adder off, the site denied the identifier.

**The cause.** The saved rosters listed the adder as keeping nothing, and such a machine was forgotten.

**The fix.** [It no longer is](an-addition-behind-a-cut-was-denied.md), so it is enough that most disks list the adder at all. `add` checks that, and exits 5 if it is not so within 30 s more.

**Elsewhere.** Waiting for the latest roster without a limit would let one steward with a bad disk stop every `add` of a large site.

**The test.** `TestAnAdditionThatNoDiskHasSavedIsRememberedAfterAPowerCut`, `TestANewcomerConfirmsNoAdditionUntilMostDisksListIt`.
