# An outage on demand

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A user with a revoked token used up the daemon's descriptors, and got private weights while the hub was well.
Another got its listing in time, waited, filled the table of lookups, and then asked for the files.

**The cause.** A socket that could not be opened was reported as a hub that does not answer, so memory stood in. And a renewal of
access counted as a yes unless it ended in a refusal.

**The fix.** A lack of descriptors, memory or ports is marked as this machine's own. The lookup is retried, and no memory is used
meanwhile. Only a listing renews a permission, or the hub's word that the revision is gone, which it gives only to those who may
read the repository. A fetch whose permission is over 45 s old waits for a new one, and fails with the error if that is final.

**The cost.** A daemon that is short of descriptors gets no remembered listings, even in a real outage.

**The tests.** `TestAnErrorDoesNotRenewAccess`, `TestThisMachinesShortageIsNotTheOriginsFailure` and
`TestPrivateMemoryStandsInOnlyWhenTheHubFailsTheWholeSite`.
