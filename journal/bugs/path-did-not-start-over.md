# `path` did not start over after a squash

Found by: an independent test of the clients.

**How it showed.** A branch was squashed during the download. `pull` started over, but `path`, `run` and `watch` tried the dead commit for two minutes and exited 8.

**The cause.** A pull learnt that its commit was gone only by asking for it again, and a hold of any of its files answers for that. The command's own unfinished folder counted as one.

**The fix.** The error that ends the attempt says that the commit was dropped, so the command asks for the branch. A folder that is only being filled is no hold.

**Other places checked.** A plain `pull` beside a real hold of one file failed in the same way, and has the same fix. `watch` names its commit as a job does, so its own loop has to try again.

**The test.** `TestAHoldStartsOverWhenItsCommitIsDropped`.
