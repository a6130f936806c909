# `--keep` takes a step that is only open

Found by: an independent test. It is still open.

2027-01-10

A worker opened a step, read its `config.json`, and built its model for 8 s, while the trainer published two more steps with `--keep 2`. The keepers removed the step, and the load raised code 5 at its timeout.

**Cause.** `holding.Uses` names only files that have been read, and `copies.isFetched` ignores those that a live step also has. Before the first request, the daemon has no stream at all.

**No fix has been tried.** A stream could report its whole release from `open` on.

**Test.** `TestARetiredStepStaysForAWorkerThatHasOnlyOpenedIt`, which is expected to fail. It covers a worker that has read nothing.
