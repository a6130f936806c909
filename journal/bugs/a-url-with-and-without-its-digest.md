# A URL with and without its digest costs two copies

Found by: an independent test of the clients.

2027-01-09

**How it showed.** One machine pulled `URL`, and another `URL#sha256=DIGEST`. The server sent 2.00 copies, in either order.

**The cause.** The first has a key made of the URL and its ETag, and the second one made of the digest. A site tracks pieces by key. Only one machine's store links the two, and only towards the digest.

**Open, and not attempted.** One key for both would change the keys of stored files. Otherwise a holder has to offer a sealed file under its digest too, and to record the ETag under which all of a digest's bytes came.
Pulls that overlap would still cost two copies, since nothing shows that they mean the same bytes until one has ended.

**The test.** `TestAURLCostsOneCopyWithAndWithoutItsDigest` is an expected failure.
