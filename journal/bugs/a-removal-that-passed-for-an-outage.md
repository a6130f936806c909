# A removal that passed for an outage

Found by: a tester, on real daemons.

**How it showed.** A new upload to an S3 prefix had ended, and old objects were being deleted. A pull exited 0 with the previous upload, and said that the origin was not answering.

**The cause.** A listed object that had vanished made the lookup fail for now, and after three seconds of any such failure a remembered listing is used.

**The fix.** That failure is marked as no outage, as one for lack of descriptors is. So is that of a URL whose file changed on its way.

**The cost.** Such a pull waits until the removal ends, and says so.

**The test.** `TestNoOlderUploadStandsInWhileObjectsAreRemoved`.
