# A hold that ignored its files

Found by: a tester of the clients, on real daemons

**How it showed.** `kettle path hf://ORG/NAME/FOLDER FILE` held the whole folder, and exited 0 for a file that does not exist.

**Cause.** The address's path took the place of the named files in the filter.

**Fix.** Both apply, as they do for `pull`.

**Cost.** None.

**Test.** `TestAHoldOfARepositorysFolderHasOnlyTheNamedFiles`.
