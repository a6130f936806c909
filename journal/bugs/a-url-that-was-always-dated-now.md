# A URL that was always dated now

Found by: an independent test of the fix.

**How it showed.** A server gave constant bytes, the present as `Last-Modified`, and an ETag of zeros or of that time. The pull said "the file is being written" until its timeout.

**Cause.** [The wait for a file that is being written](a-url-that-was-being-written.md) went by the headers alone, and these never stand still.

**Fix.** A file with a placeholder ETag, whose date keeps moving and whose size does not, has no version, and is downloaded whole. One download would also deliver a file that really is
being written in place. So it is read again a second later, and counts only if the bytes are the same.

**Still open.** An ETag that is made of the present. Ordinary web servers answer just so for a file that is being written, and each try would download that twice for as long as the writing lasts.
The pull still waits, and now names `#sha256=`. `TestAFileWhoseETagIsMadeOfThePresentComes` is an expected failure.

**Other places checked.** A download with a stated digest or a checksum is read once. An `s3://` object with such headers still waits, since it has no plain download to fall back on.

**Cost.** The origin sends such a file twice.

**Test.** `TestAPlaceholderThatIsAlwaysDatedNowComesIfItsBytesStandStill`.
