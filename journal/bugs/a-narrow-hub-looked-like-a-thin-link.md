# A hub with slow connections was taken for a thin link

Found by: an independent test. It was never released.

2027-01-10

**How it showed.** Under `--wan-rate`, a hub that gave each connection 150 kB/s took 79 s over 24 MB, in place of 10.

**Cause.** [A thin link gets few leases](../a-site-that-others-feed.md), by its measured rate. Two slow connections look like a thin link, and a narrowed link never searched for more slots.
I had seen that case, and taken it for too rare to matter.

**Fix.** A narrowed link tries twice its leases, and the bound is lifted if that raises its rate by half (`uplink.Width`). The origin link starts narrow only where another site has the file.

**Test.** `TestALinkWhoseConnectionsAreSlowGetsMoreOfThem`. The tester's runs take 10 s, 6.5 s and 14 s again, like the release before.

**Cost.** If such a hub is also far wider than the link from a site that has the file, the start takes two rounds more: 17.1 s against 10.1, and 9.0 s against 6.0 at 300 kB/s.

**Attempts.** The first trial fell back to the old width while it waited for its leases, and so measured no gain. The spacing of leases on a thin link also held it to 1.25 times the old rate.
