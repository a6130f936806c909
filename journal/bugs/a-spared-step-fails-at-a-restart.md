# A spared step fails at a restart

Found by: an independent test. It is still open.

2027-01-10

`--keep` retired a step during a load, and the keepers spared its files. The load still raised code 8 when its daemon restarted. So did a later `read` by a program that had kept its tensors.

**Cause.** Both look the commit up again in `Stream.resolve`, and the names table refuses a retired tag.

**No fix has been tried.** A resumed stream could use the listing that it was opened with, if its tag was retired and not unpublished.

**Test.** `TestAStreamOfARetiredStepOutlastsItsDaemon`, which is expected to fail. It covers the restart.
