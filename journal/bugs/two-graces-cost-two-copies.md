# Two graces cost two copies

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** Two machines whose `--access-grace` differed pulled a public `URL?download=true` with no ETag at once. That cost two copies.

**Cause.** Since [a query may be a secret](a-secret-query-had-no-grace.md), its question has the asker's grace. Only equal questions share a download.

**Fix.** Such a question goes without its grace, as in 0.2.0, so all machines share it. Only when the coordinator says that memory would answer with more grace is it asked again with the machine's own.

**Considered.** With no grace at all, pulls fail in an outage. A fixed one, judged by the asker, would still cost a copy for machines of 0.2.0. A grace beside the question would be dropped by a coordinator of 0.2.0.

**Cost.** In an outage, each pull of such a private URL waited twice. An independent test measured 44 to 47 s with a silent server, against 23 s at first and 0.1 s later.
The fix was undone for that, and then put back, since a wait is a cost and a second copy breaks a promise. [The second wait has since gone](a-url-with-a-query-waited-twice.md).

**Tests.** `TestMachinesWithDifferentGracesShareADownloadOfAURLWithAQuery`, `TestAURLWithASecretQueryHasTheAccessGrace`.
