# Two equal reads of a half-written file

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A URL with an ETag of zeros was rewritten in place, at the same size. The pull exited 0 with a mix of the two versions.

**Cause.** [A date that kept moving](a-url-that-was-always-dated-now.md) was taken for made up if two reads agreed. They also agree while the writer passes over bytes that stay the same.

**Fix.** That is undone. Beside a placeholder the date is the version, and the pull waits until it stands still.

**Other places checked.** A server with no strong ETag, such as Python's `http.server`, had a worse form of it: a date that kept moving was taken for made up after one read. Many programs do
send the present as their date, so to wait for those would stop pulls that have always worked. Such a file is now read twice.

**What is left.** Every way of fetching now shows that the server had just these bytes for a second or more. None can show that their writer has finished: a server answers for a file whose writer
rests as it does for a finished one. `TestAFileWhoseWriterRestsHalfwayIsNotDelivered` is an expected failure.

**Cost.** A placeholder that is always dated now needs `#sha256=`. A URL with a made-up date and no steady ETag costs two copies.

**Tests.** `TestAPlaceholderThatIsBeingRewrittenIsAwaitedThoughItsBytesStandStill`, `TestAFileWithOnlyAMovingDateComesIfItsBytesStandStill`.
