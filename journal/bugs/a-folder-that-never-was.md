# A folder that never was

Found by: a tester, on real daemons.

**How it showed.** An uploader replaced the first of 200 objects, and then the last. A pull that was in its lookup delivered the old first one with the new last one, and exited 0.

**The cause.** Each object's ETag came from a request of its own, at another time. The site had the old object, so no read of it could fail.

**The fix.** The prefix is listed again afterwards, and the objects that are new or have another ETag are asked about again. The result is the folder of the second list. Lists are compared only with lists, since a
store may spell an ETag otherwise in a header.

**The cost.** Twice the requests for lists.

**What is left.** An object that is written twice during one lookup can still be newer than the rest, and the pages of a list of over 1,000 objects are of different moments. The first form of this fix waited until two
lists agreed. A tester found that a pull then never ended beside a log that keeps being written, even an excluded one (`TestLogsThatKeepChangingHoldUpNoLookup`). `TestNoLookupJoinsObjectsThatAreWrittenTwice` shows the rest.

**The test.** `TestNoLookupJoinsObjectsOfTwoUploads`.
