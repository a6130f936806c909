# What the rule for resumes cannot see

Found by: a review of the limits and the journal against the promises.

**How it showed.** [The rule](../resumes-by-one-rule.md) let four things through. Two could be cured.

**A kill within a second of a download's start** lost its record, since the ledger is saved in the background. Each change is now appended to a small file before the response begins.
Waiting for a whole save was weighed: that rewrites up to 32,000 records for every file. The append has no sync, so a power cut can still take that second.

**`aria2c -c` joined two versions if the node did not know the file's SHA-256**, as for a git or Xet file that it read from other machines. A request with `Want-Digest` now has such a file fetched first, and gets its digest.
If there is no room for the file, it still passes through without one.

**The other two cannot be observed.**

| The requests after a push | One history | The other |
|---|---|---|
| `HEAD`, then a range past 0 | A reader such as DuckDB seeks | A downloader asks for the size, and appends to an old part |
| A start, then a range past 0 | That client resumes its new part | Another client resumes an old part |

In each row the endpoint gets the same bytes, even from the same user, and only the client's disk differs. In the first, Kettle refuses, which costs an honest reader an error that names the commit's address. In the second,
refusing would stop every honest resume and reader for a week after each push, the hub's own library included, so it answers as the hub does. A client that sends any validator, or asks by the commit, meets neither.

**Tests.** `TestAKillLosesNothingThatWasSent`, `TestAClientThatWantsADigestGetsOneThoughNoneIsListed`.
