# A source that could not keep

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** Both keepers of a release were lost. One machine had pulled all of it, but was drained, or had no room for a copy of its own. No other machine was asked, `status` said that nobody had the files,
and the next eviction lost them.

**The cause.** With no keeper, the registrar asked only a machine that had the files. Its refusal then replaced the news that it had them.

**The fix.** A machine says that it has the files also beside a refusal or a stall. If it cannot keep them, the best other machines are asked, and fetch them from it. `status` says that the release is only in a cache.

**The cost.** None.

**Test.** `TestAMachineThatCannotKeepAReleaseIsStillItsSource`.
