# A gateway's digest names no content

2027-01-10

## The problem

An S3 object with a SHA-256 of the whole had that digest as its source key, so any stored copy served it. versitygw keeps the digest of the upload beside the file, and goes on stating it
after the file is rewritten in place. The pull then printed "Verified" over the old weights, although the store showed [a new date](a-version-is-every-validator.md).

## Options

| Design | Why not |
|---|---|
| Keep the content key until a listing shows a new date under the same digest | It needs a memory that the whole site shares and never loses. It also misses an object that equalled an earlier step's when it was uploaded, and was rewritten before anybody pulled it. |
| Compare a sample of the object with the stored copy | A fine-tune changes few pieces. |
| Believe stores by their `Server` header | A header is no evidence: anything that imitates S3 may call itself `AmazonS3`. |
| A key by address at every store | Right, but it costs copies at Amazon, where no write can avoid the API. |
| **A key by address wherever an endpoint is set** | Chosen. It keeps no state. |

The others were judged on paper. The SHA-256 becomes the key's checksum, so a stale one fails the pull with exit 8. The key has room for 96 bits of it, which is enough to go on saying "Verified":
other bytes could fit a given digest only by about 2^96 tries.

## What it costs

At MinIO, Ceph and the like, equal objects under two names are now downloaded twice. They are still stored once. Few weights are affected: an upload in parts, which common tools choose for large
files, has no SHA-256 of the whole and never had a content key.

## What the date had broken

Old and new builds were run against the same servers, with three machines and a file of 48 MiB, or two and 16 MiB for S3.

| The server, with one steady ETag | Before the date counted | With the date | Now |
|---|---|---|---|
| Every `HEAD` has another date than a `GET` | 1.0 copies | No end; 14 copies in 25 s | Exit 2, after one download |
| An S3 store dates every answer now | 1.0 copies | No end | Delivered if it has a checksum |
| Two servers with a date each, and every read meets the one that the lookup did not | Dates were ignored | Exit 8, in 9 pulls of 9 | Delivered at the third try |
| Two servers in turn, with a date each | 1.0 copies | 1.43 copies, and more for each later pull | The same |
| A URL is dated now | 1.0 copies, 3.5 s | 2.0 copies for each pull, 7.5 s | The same |

The first compared a download's date with a `HEAD`'s, took the difference for a rewrite, and tried again without end. The first cure delivered the file if a second `GET` still had the download's date.
That was wrong: a cache that keeps an old version of a gateway's file gives the very same answers. The second `GET` now only decides between another try and a refusal.
The third remembered only the last date that a read had contradicted, and now gives up on ranges after a second one. That memory is each machine's own, so
pulls on several machines at once can still run out of tries.

For the second, leaving the date out of the key would have kept one copy. But a file that is rewritten every second under a stale checksum looks the same, and would come back old. So the object takes
the date of the first answer, which no later pull will meet. The last two rows are the price of the rule, and a stated digest avoids it.
