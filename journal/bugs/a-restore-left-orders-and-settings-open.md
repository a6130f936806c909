# A restore left orders and settings open

Found by: an independent test of the operator's tools.

**How it showed.** After a restore without modes, any user could read the private names in `orders/`, the settings and the store's secret.

**The cause.** A start closed a list of parts, which had not kept up.

**The fix.** If any part that is made closed is found open, a start closes everything but the socket, `handoff/` and `holds/`. An open secret counts, so this also mends what 0.2.0 left.
Doing so at every start was rejected, since `--data` may be a folder that has a shared cache too.

**Other places checked.** Holds close their own folders.

**The test.** `TestAStartClosesAllOfTheDataFolderThatUsersDoNotNeed`.
