# Adding a folder that changes

Found by: the independent review of 068da50.

**How it showed.** A job saved its shards while `add` was reading them. The identifier named the old first shard and the new
last one.

**Cause.** Each file was checked while it was read, but not again after the last. `publish` had that check.

**Fix.** `add` shares the checks of `publish`. The node compares every original with what it stored, and the command lists
the folder again.

**Cost.** `add` reads each file twice.

**Tests.** `TestAddRefusesAFolderThatChangesMeanwhile`.
