# A HEAD counted as access to a URL

Found by: an independent test.

2027-01-10

**How it showed.** A server checked its links only on a `GET`. A file behind a secret query became public, and a presigned file went to a user who named its URL without the signature.

**Cause.** Both lookups rested on a `HEAD`, and a URL's signed and unsigned listings had one owner.

**Fix.** A query is no secret only once a `GET` has worked without it. Callers with no credential have another owner, so a file that came with one is private elsewhere for them, until a `GET` of one byte has worked.
A lookup with the hub's token takes a `GET` too.

**Also found.** The unsigned listing was merged into the private one in the catalog, which opened the file's identifier. It is now saved only with the file's delivery.

**Rejected.** A `GET` in every lookup: a server that ignores `Range` would send a small file twice.

**Cost.** One request for a URL with a query that is no secret. An earlier release's records cannot show whether a `HEAD` opened them.

**Tests.** `TestAQueryIsNoSecretOnlyIfAGETWorksWithoutIt`, `TestAHEADOpensNoPresignedFile`.
