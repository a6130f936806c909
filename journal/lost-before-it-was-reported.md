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
