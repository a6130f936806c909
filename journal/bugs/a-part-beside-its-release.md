# A part beside its release

Found by: a tester of the guides, on real daemons.

**How it showed.** A machine had a release, and pulled a part of it by that part's identifier. `ls`, `verify` and `pin` then exited 3 for one of the two identifiers.

**The cause.** The two listings are one release, which kept only the first identifier.

**The fix.** It takes that of the larger, and keeps the other as a part's.

**The cost.** None.

**The test.** `TestAPartThatWasPulledByItsIdentifierCanBeNamedByIt`.
