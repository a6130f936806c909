# An odd path vanished from the tree

Found by: an independent test of the clients.

**How it showed.** A file with a backslash in its name was excluded, as the error advises. The tree in the hub's cache then lacked it, so a later `snapshot_download`
left it out silently. A job's endpoint denied it.

**Cause.** Both were made from the listing's files, without its unfit paths.

**Fix.** An unfit path keeps its digest in the listing, and the tree has it. With a listing from an older node, which has no such digest, no tree is written.
A job's endpoint names the path in the repository's description, and relays any question that needs more about it.

**Other places checked.** A job's own cache had the same tree. The daemon's endpoint already relayed.

**Tests.** `TestATreeInACacheHasEveryFileOfItsCommit`, `TestAJobDeniesNoFileWhoseNameIsUnfit`.
