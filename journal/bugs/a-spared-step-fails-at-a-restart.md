# A spared step failed at a restart

Found by: an independent test.

2027-01-10

**How it showed.** `--keep` retired a step during a load, and the keepers spared its files. The load still raised code 8 when its daemon restarted. So did a later `read` by a program that had kept its tensors.

**Cause.** Both look the commit up again in `Stream.resolve`, and the names table refuses a retired tag.

**Fix.** A stream that has opened a commit says so when it looks that up again. If the only reason for the refusal is `--keep`, the daemon gets the list of files as for any binding, from the machines that have spared it.
The daemon still takes no listing from a caller. A first `open`, a pull and a tag that `unpublish` has withdrawn are refused as before.

**Cost.** If the keepers have removed the step after all, as they do once a machine has been silent for 20 s, the load fails after its wait for a source, and not at once.

**Tests.** `TestARetiredStepStaysForAsLongAsItIsOpen`, `TestOnlyAStreamThatHasOpenedARetiredStepMayOpenItAgain`.
