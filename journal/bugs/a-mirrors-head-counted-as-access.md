# A mirror's HEAD counted as access

Found by: a review.

2027-01-10

**How it showed.** A stand-in mirror checked tokens only on a `GET`. A stranger's lookup of a gated repository passed. On a mirror that does not say what is private, a member's lookup made the repository public.

**Cause.** The proof of access was a `HEAD` of the resolver, with nothing to show that the mirror refuses anybody's `HEAD`.

**Fix.** For a private listing, a `HEAD` that gives no link to another host counts only if the same `HEAD` does not pass without a token. Otherwise the first byte must come.
On a mirror that does not say, a repository whose API needs a login is public only if that byte comes without one.

**Rejected.** A byte in every proof, which would cost every late machine origin bytes.

**What stays.** A gateway that needs some login for a `HEAD`, and the right one only for a `GET`, still passes. So does one that fails the `HEAD` without a token, as with 429.
At S3 a `HEAD` and a `GET` need the same right, and objects under KMS or in an archive already take a byte. A byte of every other object would double a prefix's requests.

**Cost.** One more `HEAD` for a gated repository whose files the hub serves by itself, and one API request without a token on a mirror that does not say.

**Test.** `TestAHEADThatAMirrorPassesForAnyoneProvesNoAccess`.
