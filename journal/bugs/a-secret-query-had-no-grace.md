# A secret query had no grace

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** Seconds into an outage, a pinned `URL?token=SECRET` exited 5, and blamed an `--access-grace` of 0s. So did a public `URL?id=7` whose server dropped the connection without its parameter.

**Cause.** A question had a grace only with a token. [Asking without the query](a-secret-query-left-its-file-public.md) took any lack of an answer for doubt.

**Fix.** A URL with a query has the grace. No answer counts as a 500 does, if it happens twice, and the whole URL is answered after each. That [left files public](a-server-that-refuses-by-hanging-up.md), and now counts as a refusal.

**Cost.** A node of 0.2.0 shares no lookup of such a URL with an upgraded one, so with no ETag each side downloads it. A server that hangs without the query still delays each lookup by 20 s.

**Tests.** `TestAURLWithASecretQueryHasTheAccessGrace`, `TestEveryWayToRefuseAMissingSecretMakesItsFilePrivate`.
