# A neighbour's full disk

Found by: the independent review of 068da50.

**How it showed.** Two machines pulled a URL without an ETag. The one that downloaded it ran out of room, and the other's
pull failed with that error. Such a download also ignored `quota` and `keep-free`, and evicted nothing.

**Cause.** The lookup of such a URL is its download, and the coordinator passed its failure on as the origin's answer. The
file's key is unknown beforehand, so it bypassed the store's admission.

**Fix.** An error of the disk ends only that machine's pull, and the coordinator turns to the next that asked. Room is made
before the download, if the server states a size. If it states none, or the store has a file of that size already, the quota is
checked when the content is known.

A tester then filled a real daemon's disk to the last byte, from a server that stated no size and never stopped. Such a download now
makes room a mebibyte at a time, and ends when it alone is larger than the quota.

**Tests.** `TestOneMachinesLackOfRoomFailsNoOthersPullOfAURL`, `TestAURLThatCannotFitTheQuotaIsNotDownloaded`,
`TestADownloadOfUnknownSizeEndsAtTheQuota`.
