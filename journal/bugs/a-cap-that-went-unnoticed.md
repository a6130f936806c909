# A cap that went unnoticed

Found by: a test that failed in CI or on starved cores.

**How it showed.** `TestIdleNodesFetchForAskersThatUploadBadly` failed 4 times in 64. Its three askers, each with `--upload-rate 256KiB`, never found their uplinks
slow, so no helper was called.

**Cause.** A node calls its uplink the limit only if two neighbours usually get twice as much from one supplier. Here they got about as much from one of their
many origin connections, so a verdict came only when that figure happened to swing. An earlier verdict, from before the neighbours had timed anything,
had been dropped because the site's threshold was still near zero.

**Fix.** The transport says when data is waiting for the node's own limit. That is proof enough, whatever the neighbours get.

**What is left.** A port that is really that slow, and at least half as fast as one origin connection, can still go unnoticed. That costs only time.

**Tests.** That one, and `TestAnUplinkThatItsOwnLimitHoldsBackIsSlowWhateverItsNeighboursGet`.

**A second step.** At first the cap counted at once. A holder with `--upload-rate` was then called slow during a transfer of three seconds, and the site fetched
a piece again: `TestUploadRateSlowsAHolderWithoutLosingIt` failed 27 of 96 runs under load, and none of 96 without the change. So the cap now
counts only after ten seconds. For longer transfers, see [a capped holder](a-capped-holder-that-cost-slack.md).
