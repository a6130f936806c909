# Refusals that nobody heard

Found by: a developer who attacked another's fix on real daemons.

2027-01-06

**How it showed.** A hub that took nine seconds to answer 401 never ended a revoked token's access, since memory answered at six. A token
that was refused a download, or whose pull had timed out before the refusal came, was let back in by the next outage.

**The cause.** A refusal was recorded by the caller of the lookup, so one with no caller was recorded nowhere.

**The fix.** The node that asked the hub records and reports an answer whose askers have left. A pull that ends because its own token was
refused a private file reports that too. A lookup that memory has answered always goes on, however many others its caller has crowded the node with.

**The cost.** A token that a download server refuses by mistake gets no remembered listing of that repository until the hub lets it in again.

**The tests.** `TestARefusalThatNobodyWaitsForIsRemembered`, `TestARefusalThatComesAfterMemoryIsHeardInACrowd` and `TestARefusedDownloadIsRemembered`.
