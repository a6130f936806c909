# A file that lost its folder

Found by: a tester of the clients, on real daemons.

**How it showed.** A pull by the identifier of a file in a repository's folder waited for ever once the file had been evicted, with the hub well.

**The cause.** Such a listing has only the base name. That would mean another file at the hub, so the listing names no origin.

**The fix.** A node that lacks the file looks up the commit that it came from, fetches it under that listing, and delivers it under the base name.

**The cost.** One more lookup.

**The test.** `TestAFileInAFolderComesFromTheHubByItsIdentifier`.
