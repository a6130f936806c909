# One hung disk stopped a file for the whole site

Found by: an independent test of stalls and the origin bound.

**How it showed.** An idle machine had part of a file from before a restart, and its disk hung when that was read. Nobody could pull the file, and `give-up` changed nothing.

**The cause.** No lease was granted while a present member had an unproven copy. That had no limit, and nobody asked that member for a piece, so nobody suspected it.

**The fix.** A node reports when the files that it is opening have had nothing from the disk for `--dead-after`. Its unproven copies then count as [out of reach](../waits-measure-progress.md): the slack is spent, pulls name it, and `--give-up-after` or `give-up` ends the wait.

**Other places checked.** Imports, borrowing and audits wait by the same test, and are cured with it. Other sites are no longer told to wait for such a copy. A wanted file that is still opening already got no lease. A suspect's unproven copy was fetched again at once, and is now waited for.

**The tests.** `TestAMemberWhoseDiskHangsAsItChecksACopyIsGivenUp`, `TestADiskThatHangsInACheckStopsNoOtherMachine` and `TestACheckThatOutlastsGiveUpAfterCostsNoCopy`.

**Considered.** A time limit at the coordinator needs no new field, but a slow disk may honestly take an hour over a large release, which would cost a copy.
