# A URL that was always dated now

Found by: an independent test of the fix.

**How it showed.** A server gave constant bytes, the present as `Last-Modified`, and an ETag of zeros or of that time. The pull said "the file is being written" until its timeout.

**Cause.** [The wait for a file that is being written](a-url-that-was-being-written.md) went by the headers alone, and these never stand still.

**A fix that was undone.** A file with a placeholder ETag, whose date kept moving and whose size did not, was downloaded twice, and counted if the bytes were the same.
That [delivered a mix](two-equal-reads-of-a-half-written-file.md).

**Why it has no fix.** Take a writer that replaces a file in place, and is passing over a stretch that both versions share, such as frozen layers. For as long as that lasts, an ordinary server gives
constant bytes, the present as the date, and an ETag made of it. These are the very answers of the server that makes its headers up, and the bytes are a mix. No question tells the two apart, and
the stretch can take any time. So the pull waits in both, and names `#sha256=`. An `s3://` object with such headers waits likewise.

**Test.** `TestAFileWhoseETagIsMadeOfThePresentComes` is an expected failure.
