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

## A secret with a plain name

**How it showed.** `?x=SECRET` stayed public if its server answered 404 without it. So did any secret whose server answered 200 with another file, or with an error in words.

**Cause.** The file was public unless something showed a secret. Three rounds of more signs (names, [each parameter in turn](other-ways-to-refuse-a-missing-secret.md), [hanging up](a-server-that-refuses-by-hanging-up.md))
each left a case open, since such a secret looks just like `?id=7`.

**Fix.** The file is private unless the server offers the same one with no query: the same size, and the same ETag or past date. A size alone is no evidence, since checkpoints of one model share it.
The list of names and the questions about single parameters are gone.

**Cost.** A public file behind `?id=48213`, or behind such a query on a server with no ETag or date, has no pull by identifier, and outlasts an outage by only `--access-grace`. Whoever has the URL pulls it as before, at one copy for the site.
As with any private file, a plain `add` of it fails on a machine that has pulled it. In a site that is half upgraded, a machine of 0.2.0 can wait out an outage for it, since it asks with no grace.
A listing that was saved as public stays so until its URL is looked up again.

**Tests.** `TestASecretWithAPlainNameBehindA404MakesItsFilePrivate`, `TestAURLWithAQueryIsPublicOnlyIfTheSameFileComesWithout`.

## What that broke

Found by: an independent test of that fix.

- **Advice in a circle.** For `?id=7` or `?raw=true`, `prefetch` advised a pull, whose identifier exited 3 and advised `add`, which exited 4. A query of a few usual flags and one number under 1,000 is public again, since
  it hides nothing from whoever has the path. For any other, the pull says that the file is private, and it, `prefetch`, `keep` and `add` name `kettle publish` (`TestAURLThatNeedsASecretInItsQueryIsPrivate`).
- **A copy that was not reported.** One digest under three queries cost 3.00 copies, and the later pulls said "0% from the origin". A pull's report left out what it read to [prove a private file](../../docs/reference/security.md#a-digest-is-not-access), for repositories too. It now counts that.
- **Those copies stay.** If one path were one source whatever its query, a user of a download service could name another's digest beside a file of his own of that size, and get the other's. `TestAFileCostsOneCopyUnderTwoQueriesThatMayBeSecrets` checks the report, and expects the copies.
