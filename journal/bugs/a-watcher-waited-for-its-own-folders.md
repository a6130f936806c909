# A watcher waited for its own folders, and looked well

Found by: an independent test of b7b3db12.

2027-01-10

With room for four steps and a step every two seconds, `watch` stalled for 30 s and lost steps, while `nodes` said that the machine was ok. The folders that had been read stayed for `--linger`, and a wait for those did not count as being stuck.

Such a wait now shows the machine as not ready, as the guide says, and the message names `--linger`. It still fails no Python loop, since it ends by itself.
We did not release those folders early: behind a filter, `--linger` is all that protects a step in use. `TestAWatcherThatWaitsForItsLingeringFoldersIsNotReady` shows it.
