# Two graces cost two copies

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** Two machines whose `--access-grace` differed pulled a public `URL?download=true` with no ETag at once. That cost two copies.

**Cause.** Since [a query may be a secret](a-secret-query-had-no-grace.md), its question has the asker's grace. Only equal questions share a download.

**Open.** It was found too late for a change to how lookups are shared, on which access depends. The grace stays: without it, pulls fail in an outage, which is worse than a copy.

**Test.** `TestMachinesWithDifferentGracesShareADownloadOfAURLWithAQuery` is an expected failure.
