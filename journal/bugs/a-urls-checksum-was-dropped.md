# A URL's checksum was dropped

Found by: an independent test of the origins.

**How it showed.** A flipped bit exited 0, and spread, although the server gave `Content-MD5`, `Content-Digest` or the ETag of an upload in parts.

**Cause.** The key was made from the answer to a one-byte range, which has no checksum of the whole. And only `s3://` asked for the sizes of parts.

**Fix.** If the range has no checksum, a plain `HEAD` follows, and counts if it is of the same version. URLs and `s3://` share one piece of code for parts. A failure of either
request fails the lookup for now, and is never taken to mean that there is no checksum. A server that answers no `HEAD` at all is not asked again.

**Other places checked.** A download without an ETag already used the checksum of its own response.

**Cost.** Up to three more requests for a lookup. Such a URL now gets the `checked` key that the specification always gave it, so a site fetches it once more.

**Tests.** `TestAChecksumThatComesOnlyWithTheWholeFileIsUsed`, and the row for a URL's parts in `TestAFileIsHeldToWhateverChecksumItsServerGives`.
