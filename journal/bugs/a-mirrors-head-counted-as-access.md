# A mirror's HEAD counted as access

Found by: a review.

2027-01-10

**How it showed.** A stand-in mirror checked tokens only on a `GET`. A stranger's lookup of a gated repository passed. On a mirror that does not say what is private, a member's lookup made the repository public.

**Cause.** The proof of access was a `HEAD` of the resolver, with nothing to show that the mirror refuses anybody's `HEAD`.

**Fix.** For a private listing, a `HEAD` that gives no link to another host is followed by a `GET` with `If-None-Match: *`. A server checks access before that condition, and then sends no byte.
A redirect within the hub is followed to its first byte, unless the hub refuses that redirect to a caller with no token.
On a mirror that does not say, a repository whose API needs a login is public only if that `GET` works without one.

**Rejected.** A byte in every proof, which would cost every late machine origin bytes.

**The first fix** only asked whether the `HEAD` also passes without a token. An independent test beat it with a gateway that needs any login for a `HEAD`, and with one that answers 429.

**What stays.** At S3 a `HEAD` and a `GET` need the same right, and objects under KMS or in an archive already take a byte. A byte of every other object would double a prefix's requests.

**Cost.** One or two more requests for each of two files of a gated repository that the hub serves by itself, and a byte if it ignores the condition. One API request without a token on a mirror that does not say.

**Test.** `TestAHEADThatAMirrorPassesForAnyoneProvesNoAccess`.
