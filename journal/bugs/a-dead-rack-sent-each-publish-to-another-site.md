# A dead rack sent each publish to another site

Found by: an independent test of racks and sites.

2027-01-09

**How it showed.** A site of three had lost the only machine of its second rack. Each `publish` had two copies at once, and then waited for a third in another site, over a slow link.

**The cause.** A publish that has settled for one rack chooses its second keeper again, in case the other rack is back. It told the coordinator to leave out all that it had asked, and so also the one that had the copy.

**The fix.** That one is not left out, so it ranks as any machine of its rack does.

**Elsewhere.** Only `publish` chooses again.

**The cost.** None.

**The test.** `TestAPublishStaysInItsSiteOnceTheOtherRackIsDead`.
