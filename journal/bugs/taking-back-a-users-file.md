# Taking back a user's file

Found by: a tester of the clients, on real daemons

**How it showed.** A folder already had a large file of a release. The pull started over with a revision that lacked it, and removed it, with no `--prune` and no note.

**Cause.** The pull had replaced the file by a link, to save space, and so [took it for its own](a-pull-that-left-its-own-files.md).

**Fix.** Only a path that had no file counts as the pull's own. The files that it takes back are named.

**Cost.** One more look at each path. A file that the first attempt overwrote stays, and is named as an earlier revision's.

**Test.** `TestAPullThatStartsOverLeavesTheFilesThatWereThere`.
