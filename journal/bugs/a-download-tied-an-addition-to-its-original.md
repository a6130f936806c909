# A download tied an addition to its original

Found by: an independent test of kept files.

2027-01-09

**How it showed.** A file was pulled from a URL and added. A later pull of the same bytes, from a server with no ETag, made the addition a hard link to the original. Saving over that destroyed it.

**The cause.** Such a download took the inode of any twin, and put it under the key that was kept.

**The fix.** The one function that links twins refuses an inode that can be written to, if the content is kept. It asks again after the comparison, which takes long. See [one meaning of kept](../one-meaning-of-kept.md).

**Elsewhere.** A kept key that has lost its data may still borrow a delivered twin's, since that may be the only copy. The node now makes its own at once, and not within five minutes.

**The test.** `TestALaterDownloadDoesNotTieAnAdditionToItsOriginal`.
