# Names that the store denied

Found by: two testers, on real daemons

**How it showed.** `pin`, `rm`, `unhold`, `ls` and `verify` said that the node had nothing of the hub's URL, a presigned URL or `@latest`, just after a pull by that name.
The message printed the signature. After an `unpublish`, the tag could not be unpinned by its name.

**Cause.** They compared the name as text with those that `ls` shows.

**Fix.** The command cuts the signature off. The node also reads each name as a pull would, and looks tags up in its table, unpublished ones included. The URL of one
file is refused with exit 2, except by `ls`. At first it stood for its release. A tester of this fix found that `pin` then pinned other files than that one, and `unpin` more.

**Cost.** None.

**Test.** `TestTheStoreKnowsEveryNameByWhichItHasPulled`.
