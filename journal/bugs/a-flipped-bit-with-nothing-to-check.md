# A flipped bit with nothing to check

Found by: a review of the limits against the promises.

**How it showed.** A bit that flips on its way from an origin with no digest goes to the whole site. The pull says "Downloaded", and not "Verified".

**Cause.** In part, Kettle left unused what some servers do give.

**Fix.** It now uses [checksums that come only with the whole file, and those of parts by a URL](a-urls-checksum-was-dropped.md), [of one part](an-upload-in-one-part.md), and of
[parts that only look even](uneven-parts-were-called-corrupt.md). Those entries name the tests. That of [parts that plainly differ](plainly-uneven-parts.md) stays unused.

**What is left.** With only a size and an opaque ETag, the damaged answer is byte for byte what a sound server with another file would send. No check of that answer can tell.

- A second read would catch damage that happens once, and not what a proxy has cached or the server's disk has done. It takes two copies from the origin, against a bound of 1.3, so it
  would break a promise on every such pull. The slack would pay for a quarter of the file, and leave none for faults.
- A checksum of parts says nothing without their sizes, and a presigned URL allows no question about them. Sizes can be guessed, but a mismatch then means a wrong guess as likely as a wrong bit.

`#sha256=` on the URL, or a whole-object checksum in the store, closes both.
