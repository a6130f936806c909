# A folder of many identical files could fail with exit 7

Found by: an independent test of the core.

2027-01-09

**How it showed.** About once in some hundred thousand copies of one small file, `add` or `publish` failed with "link: no such file or directory", and blamed the disk.

**The cause.** An import links a file's second key from the first one's name. Another import was giving that name a new inode with the same bytes.
If the rename comes between the lookup and the link, the kernel finds an inode with no names, and says that there is no file.

**The fix.** The store links again while the name exists. That ends as if the rename had come first. A lock would have had to cover every rename, under the locks of several files.

**Other places checked.** Both other links from a twin's name do the same. They had passed over the twin, at the price of a copy or a download.

**The test.** `TestAKeyIsLinkedFromANameThatIsGettingANewInode` runs that race on the real kernel.

**Cost.** None. Such folders are still slow, since their imports take each other's temporary links for deliveries.
