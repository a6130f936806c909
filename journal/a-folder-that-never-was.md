# A folder that never was

Found by: a tester, on real daemons.

**How it showed.** An uploader replaced the first of 200 objects, and then the last. A pull that was in its lookup delivered the old first one with the new last one, and exited 0.

**The cause.** Each object's ETag came from a request of its own, at another time. The site had the old object, so no read of it could fail.

**The fix.** The prefix is listed again afterwards. If an object has gone or has another ETag, the lookup is repeated, and no memory stands in. Lists are compared only with lists, since a store may spell an ETag otherwise in a
header. New objects matter only to a list of over 1,000, whose pages are of different moments.

**The cost.** Twice the requests for lists. A pull waits, and says so, for as long as some object is replaced during each lookup.

**The test.** `TestNoLookupJoinsObjectsOfTwoUploads`.
