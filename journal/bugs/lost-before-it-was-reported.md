# Lost before it was reported

Found by: the recorded check of the promises

**How it showed.** On a site with failing disks, three files of one piece each cost two copies. Their fetcher had passed them on, and its disk then failed to
sync them. They were leased again 0.2 s before the peer had finished storing them.

**Cause.** A piece whose last holder has gone stays paid until everybody who could have received it has reported again. But that covered only pieces that the
coordinator had seen held. A small file is fetched, passed on and lost between two reports, so the lease's end and the loss came together.

**Fix.** The pieces that a returned lease says it has fetched count as seen.

**Cost.** Such a file is leased again after a quarter of a second and a report, in place of at once. A peer that takes longer than that to store the piece
does not hold it yet, and is still not waited for.

**Test.** `TestAFileThatItsFetcherLosesAtOnceMayHaveBeenPassedOn`.

**What is left.** The recorded check still saw a few such files fetched twice. In the one run in four that showed it again, the failing disk was tried three times in
1.6 s, and at the third it passed the file on, 2 ms after the origin had been asked. When that lease was granted, nobody could supply the file. Keeping it paid
while the disk is tried would cure that, but a small file has no slack, so every pull of it would wait for a disk that may never recover, and a bounded wait only moves the
race to its end. The bounded wait [was built later](../waiting-for-a-failing-disk.md).
