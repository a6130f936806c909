# A pull failed just after a delivery was given away

Found by: an independent test of b7b3db12.

**How it showed.** Root pulled a model, gave the folder to a user, and closed it to others. Another pull within 40 s exited 7, if the daemon was not root.

**The cause.** The store still had the inode open and found it good, but a delivery opens it again by name.

**The fix.** A check that sees a changed inode also tries to open it. If that is refused, the file moves to a new inode, as one that was replaced does. It costs one open after each new link, and no download.

**Test.** `TestAnOpenFileThatRootHasClosedToTheNodeGetsANewInode`.
