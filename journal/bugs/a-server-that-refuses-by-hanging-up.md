# A server that refuses by hanging up

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A server closed the connection if `code=SECRET` was missing, as nginx's `return 444` does. Any user then got the file by its identifier.

**Cause.** No answer without the query [counted as a 500 does](a-secret-query-had-no-grace.md).

**Fix.** It counts as a refusal, if it happens twice and the whole URL is answered after each. The file is private, and keeps its grace in an outage.

**Cost.** A public file has no pull by identifier if its server crashes without a parameter.

**A wait that it brought.** A 429 or 503 was waited out for each parameter in turn: 39 s for four. Now that [only a yes makes a file public](a-secret-query-left-its-file-public.md#a-secret-with-a-plain-name), there is one question, and one wait of about 8 s.

**Tests.** `TestEveryWayToRefuseAMissingSecretMakesItsFilePrivate`, `TestAServerThatIsBusyWithoutItsParametersIsWaitedForOnce`.
