# An empty folder hid a repository

Found by: an independent test of the fix.

**How it showed.** A mirror listed an empty folder, and answered 404 when asked about it. The pull exited 3, with "no such file".

**Cause.** [Folders that seem empty are asked about](a-mirror-that-ignored-recursive.md), and the folder's 404 became the lookup's.

**Fix.** The other folders are still read, and the commit's `siblings` decide whether a file is missing. With no `siblings`, nothing shows that the folder is empty, so the lookup
fails, naming the folder and blaming the hub.

**Other places checked.** A 404 for the top folder, and any other failure of a subfolder, still fail the lookup. The early request for a commit's tree takes the same path.

**Tests.** `TestAFolderThatAMirrorDeniesIsEmptyOnlyIfTheCommitSaysSo`, and the empty folder in `TestHostileListings`.
