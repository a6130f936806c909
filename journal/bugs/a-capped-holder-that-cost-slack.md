# A capped holder that cost slack

Found by: the author of the fix for a cap that went unnoticed

**How it showed.** Three machines pulled 24 MiB from a sole holder with `--upload-rate 1MiB`, and the origin sent 6 MiB again.

**Cause.** After ten seconds at its limit a node calls its uplink slow, and the site spends slack on pieces that only slow members hold.

**Fix.** A report says whether the node's own limit has lately held data back. If it has, and the node has the whole file, none of it is fetched again. A capped node that is still downloading is worked around as before.

**Cost.** Such a pull takes up to a third longer. One more flag in a report.

**Tests.** `TestAHolderThatItsOwnLimitMakesSlowCostsNoSlack`, and `TestAHolderThatItsLimitHoldsBackForLongCostsNoOriginBytes` on real daemons.
