# A survivor and a silent store

Found by: a tester of the fix for [one machine that could not reach its store](one-machine-and-a-store.md), on real daemons.

**How it showed.** The coordinator of two machines also ran the object store, and lost power. The other had every file and a valid key, and exited 5. It said only that the store did not answer.

**The cause.** A minority may not take a store's silence for an outage, or a revoked key would work on any machine that is cut off.

**Still open.** The wait has no known fix, since the survivor cannot tell this from a cut. The message could name the missing majority, which has not been tried.

**The test.** `TestTheSurvivorsOfASiteRememberASilentStore` is expected to fail.
