# A resumed hold forgot its alias

Found by: an independent test, the recorded check of aliases under faults.

2027-01-10

A watcher of an alias printed a commit with no tag. Its daemon had restarted during the download. The pull then asked again by the commit, and kept that second listing, which knew neither the alias nor the number of its moves.

A hold now keeps what the first lookup said of the name. `TestAWatcherOfAnAliasNamesItsTagThoughItsDaemonRestarts` shows it. It costs nothing.
