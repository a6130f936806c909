# Other ways to refuse a missing secret

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A file from `URL?id=7&code=SECRET` stayed open to pulls by identifier if its server had no `HEAD`, redirected to a login, or missed the `id` first.

**Cause.** [Only one request was made](a-secret-query-left-its-file-public.md), and only 401 and 403 counted.

**Fix.** A server without `HEAD` is asked for a byte. A redirect to a web page is a refusal. If the bare URL fails in another way, each parameter is left out in turn.

**Cost.** Up to eight more questions for a lookup. A public file is private if its bare URL redirects to a home page.

**Test.** `TestEveryWayToRefuseAMissingSecretMakesItsFilePrivate`.
