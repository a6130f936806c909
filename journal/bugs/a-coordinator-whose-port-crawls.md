# A coordinator whose port crawls

Found by: the author of the fix for new voters, whose new field drew the simulated schedules afresh

**How it showed.** `TestOneFaultCostsTheOthersSeconds` failed on about half of 60 fresh sets of seeds. Nearly always a port had been throttled half way through, and the
others waited up to 24 s where 13 are allowed.

**Causes.** A throttled coordinator was seldom judged slow, because it fetches nothing and so uploads little. Its own downloads filled its port, reports waited behind them, and it
lost and regained its quorum again and again. Meanwhile, or while a throttled replica confirmed nothing, drafts piled up. Some 70 leases then started together, all were
late by the usual deadline, and half were revoked. That spent the slack and marked healthy fetchers as slow.

**Fix.** A node whose suppliers all crawl says so in its reports. Where the site's median uplink is ordinary it counts as slow, so it steps down, or stops being a replica.
A lease's deadline grows with the number of leases that share each slot when it is sent.

**Also tried.** Limiting the drafts to the link's slots. That helped less, and undoes the overlap that hides slow replicas.

**What is left.** About one set of seeds in ten still has a run over 13 s, mostly by under half a second, and the worst by 1.3 s. Most of those are a throttled fetcher.

**Cost.** One more flag in a report. A hung fetcher is noticed later in such a burst.

**Tests.** `TestACoordinatorWhosePortCrawlsHandsOver` and `TestLeasesThatAReplicaHeldUpAreNotAllRevoked`.
