# A stranger in a hold

Found by: a tester of the clients, on real daemons

**How it showed.** A job that ran as root wrote `adapter_config.json` into its held folder. Every later `path` and `run` said "Verified" of that folder,
and loaders pick such a file up by themselves.

**Cause.** Only the listed paths were checked.

**Fix.** The node lists the folder before it fills it, and again before it gives it out. Anything that is not of the release fails the command with exit 7,
and is named. Deleting it could lose a job's output. Giving out a second folder would leave the first to end under those who had meant to extend it.

That first blocked every later job of root's once one had imported a model's Python file, as a tester of the fix found: the daemon cannot delete root's
`__pycache__`. What cannot be deleted is now moved aside when the hold ends. And `__pycache__` is allowed, since the ranks of one job each make it.

**Cost.** Two walks of the folder for each `path` and `run`. While such a file is there, root's next job with that release does not start.

**Tests.** `TestWhatARootJobLeavesInItsFolderStopsNoLaterJob` and
`TestAHoldIsNotGivenOutWithAFileThatRootHasAdded`.
