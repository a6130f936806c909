# A secret in a query left its file public

Found by: a review of the limits against the promises.

2027-01-09

**How it showed.** A file was pulled from a URL that ends in `?ticket=SECRET`. Any user of the fleet who had its identifier could then pull it.

**Cause.** Only the signatures of known stores made a URL private.

**Fix.** A lookup also sends a `HEAD` without the query. A 401 or 403 makes the file private. Any other failure does so only if a parameter is named like a secret, since `?id=7` fails
in the same way, and such public files must stay open to pulls by identifier.

**Other places checked.** Daemons still see the whole URL. They hold the fleet key, and can read every file.

**Cost.** One more request for each lookup of a URL with a query. Such a private file has no pull by identifier.

**Tests.** `TestAURLThatNeedsASecretInItsQueryIsPrivate`, `TestAFileBehindASecretQueryIsOnlyForThoseWhoKnowIt`.
`TestASecretWithAPlainNameBehindA404MakesItsFilePrivate` is expected to fail: such a secret looks just like `?id=7`.
