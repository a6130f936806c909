# A folder of identical files could not be added

Found by: the control run of a test of long lists of files.

**How it showed.** `add` and `publish` of many files with the same content exited 7, saying that a file of the store did not exist. No release had this.

**The cause.** An import linked its second key from the name of its first, while another import of the same content renamed a file over that name. The kernel refuses a link to an inode that has just lost its last name.

**The fix.** Imports of the same content take turns to install it. Copying and hashing still overlap.

**Other places checked.** The two other places that link from a stored name go on without that twin if it fails.

**The tests.** `TestAFolderOfIdenticalFilesCanBeAdded`.
