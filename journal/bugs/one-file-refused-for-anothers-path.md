# One file was refused for another's path

Found by: an independent test of the clients.

**How it showed.** `pull hf://ORG/NAME/config.json` exited 2 because the repository also had `logs\run.txt`.

**Cause.** Narrowing a listing to one file left its unfit paths, and the empty filter chose them all.

**Fix.** They go with the other files.

**Other places checked.** A folder's address, and `path` and `run`, narrow by the filter, and were right.

**Test.** `TestOneFileIsNotRefusedForAnothersPath`.
