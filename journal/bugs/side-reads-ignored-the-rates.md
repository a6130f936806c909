# Repairs and comparisons ignored the rates

Found by: an independent test of the operator's tools.

**How it showed.** The repair of a flipped bit ignored `--origin-rate`. A private file's second copy ignored a reloaded one. That copy, and a URL with no ETag, ignored `--download-rate`.

**The cause.** The rates were applied to leases, and each other reader had its own pacing or none.

**The fix.** All of those readers take from the node's live download limit. Audits and comparisons also `Draw` on the coordinator's bucket four times a second, so the origin rate holds for the site, and not only for each reader. Together they leave half of it to any leases. With a coordinator of the last release, only the node's own reads count.

**Other places checked.** There is no other caller of `Origin.Open`. A URL with no ETag stays outside `--origin-rate`, as the guide says.

**The tests.** `TestARepairKeepsToTheOriginRate`, `TestAComparisonKeepsToReloadedRates`, `TestAURLWithoutAnETagKeepsToTheDownloadRate` and `TestAllMembersDrawOnOneOriginRate`.

**The cost.** Those who share a capped machine's download of a URL with no ETag now wait at its rate. That is [a known issue](../../docs/known-issues/site.md). Taking the download over would begin it again, and has not been tried.
