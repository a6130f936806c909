# The origin's checksums

Found by: the independent review of 068da50.

**How it showed.** A bit flipped between S3 and the fetcher. The pull exited 0, the wrong file spread through the site, and
`--force-download` brought the same bytes from a peer.

**Cause.** Only a SHA-256 of the whole object was used. Everything else was named by its URL and ETag, and sealed unchecked.

**Fix.** A new kind of source key, `checked`, holds the server's checksum beside a hash of the URL and ETag. The store checks
it at the seal, so the audit and the repair that a hub's file gets apply unchanged. It covers S3's CRCs, SHA-1 and MD5, also
of objects that were uploaded in parts, and the usual checksum headers of other servers.

The checksum could have travelled in the listing, leaving the key alone. But then a node could hold a sealed copy that was
never checked, and the site would need a way to unseal it everywhere. A checksum is not a key by itself, since anyone can
make a file fit a CRC.

**Cost.** Sealing such a file reads it once more, at about 600 MB/s for MD5. A lookup makes two more requests for each object
that was uploaded in parts. Files that an older build stored under a `url` key are fetched again. A presigned URL is told
fewer checksums than an `s3://` target, so the two may no longer share a download.

**Tests.** `TestAFileIsHeldToWhateverChecksumItsServerGives`, `TestTheStoresChecksumCatchesDamageToo`.
