# A caching proxy gave a file that had been replaced

Found by: an independent test of clients, with Squid.

**How it showed.** A URL's file was replaced, and pulls still exited 0 with the old one, even with `--force-download`. So did a machine with no proxy, since its site shares lookups.

**Cause.** If a server says nothing about caching, Squid takes a file to be fresh for a fifth of its age. Kettle's requests did not forbid that.

**Fix.** Every request to an origin has `Cache-Control: no-cache`. It is added in the one place that the hub, URLs, S3 and registries share, so it covers the checks of access too. Signatures do not cover that header.

**Elsewhere.** The endpoint relays a client's own headers. A cache that ignores the header, as the CDNs of origins do, is part of the origin.

**Cost.** A caching proxy saves no bytes. A site takes one copy anyway, but several sites behind one proxy now each reach the origin.

**Test.** `TestACachingProxyAnswersNothingFromItsMemory` failed before.
