# Two graces cost two copies

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** Two machines whose `--access-grace` differed pulled a public `URL?download=true` with no ETag at once. That cost two copies.

**Cause.** Since [a query may be a secret](a-secret-query-had-no-grace.md), its question has the asker's grace. Only equal questions share a download.

**Open.** It was found too late for a change to how lookups are shared, on which access depends. The grace stays: without it, pulls fail in an outage, which is worse than a copy.

**A fix that was undone.** The question went without its grace, and was asked again with it once the coordinator said that memory would then answer. That gave 1.00 copies, with machines of 0.2.0 too.
But an independent test found that every pull in an outage then waited twice: 44 to 47 s with a silent server, against 23 s at first and 0.1 s later.

**Test.** `TestMachinesWithDifferentGracesShareADownloadOfAURLWithAQuery` is an expected failure.
