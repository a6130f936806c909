# A URL that was being written

Found by: an independent test of the origins.

**How it showed.** A file was pulled while it was written in place on a web server. The pull exited 0 with zeros in it. If the write ended within that second, every later pull in the site got the same.

**Cause.** The lookup waits for a second in which the ETag stands still. After three tries it took the ETag, though it had just seen it move.

**Fix.** That lookup now fails as "being written". The pull waits, and no remembered listing stands in.

**Other places checked.** An S3 object whose date is its version gets the same wait. A file with a checksum or a digest fails that instead.

**Cost.** A server that makes up a new strong ETag and date every second looks the same, and its file now needs `#sha256=`.

**Test.** `TestAFileThatIsStillBeingWrittenGetsNoKey`.
