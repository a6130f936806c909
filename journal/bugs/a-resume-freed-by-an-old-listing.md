# A resume that an old listing freed

Found by: an independent test of the endpoint.

**How it showed.** A download by `main` was cut, and `main` was then reverted, or had another branch merged. `curl -C -` got 206, and exited 0 with half of each version.

**Cause.** Listing a version [counts as its start](../resumes-by-one-rule.md). The endpoint remembered only that a version had been listed, by any name and at any time in the week.

**Fix.** It remembers the branch too, and when the branch had that version. The ledger counts a listing only if that is no earlier than when the branch last had the
version that was sent. It keeps that second time current in memory, where it used to renew it hourly. Comparing with the time of the sending was weighed, and dropped:
a long job that reads its old commit would then stop a newer job's reader, which lists only at its start.

**Other places checked.** A job's endpoint uses the same code. A daemon of 0.2.0 ignores the new field, and decides as before.

**Tests.** `TestAListingFromBeforeADownloadFreesNoResume`, `TestAListingByAnotherNameFreesNoResume`.
