# A presigned URL is a token

2027-01-05

## The problem

A URL's source key was made from the whole URL, query included. Every signing of an object gives another query, so three
machines with three signatures cost the store three copies. The query also went to the coordinator, into the catalog and
onto the terminal, and anyone who read it could fetch the object for up to a week.

The URL was doing two jobs, naming an object and proving access to it. Kettle already keeps those apart for the hub.

## Options

These were compared by argument; only the last was built.

1. **Leave the whole query out of the key.** Then `?file=a` and `?file=b` are one file if their ETags and sizes agree, as
   they can on a server that makes ETags from times. That is a wrong answer, where the present fault only costs bytes.
2. **Name the object by ETag and size alone.** Anyone with a server could then claim any object, or poison it.
3. **Cut out the parameters of known signature schemes, and carry the signed URL as the caller's token.** A parameter
   that we do not know stays in the name, so the worst outcome is a second copy.

With the third, the rest came from code that exists. Each signature is a question of its own, so the store checks it with
a request for one byte. Peers and the disk get a fingerprint. The listing is private, and the fetcher uses its own
caller's URL. Three signatures now cost 1.00 copies. The daemon checks that a token is a signature of the very URL that
it came with, or a caller could have one version's bytes stored under another's name.

## Expiry

A token that is refused three times ends its pull, and access is checked again every 30 s. Both would end a long download
when its URL expires, although the store itself lets a download finish that began in time. So a presigned URL is checked
once. When the store later refuses it, the want stays but says that it knows no origin, and the coordinator leases to
members whose signatures still work. It needed no new message. In the test, a pull whose URL expires after a tenth of
the object finishes from its neighbour, at 1.03 copies.

If nobody can fetch, the pull could wait, as it does for an outage. But only a new URL can help, and the script that could
sign one is waiting for the pull. So it fails, once the site has been stuck for 5 s, and the next pull keeps the pieces.

## A wrong guess

Two tests hung at the lookup, and passed after a change to how the tests upload. I first blamed the load. In fact the
uploader had left `Content-Encoding: aws-chunked` on the object, the store repeated it, and we took that for a proxy that
compresses. A store repeats whatever the uploader set, so the header is now ignored for presigned URLs and for `s3://`.
