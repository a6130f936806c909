# An upgrade that split a site

Found by: a tester of operations, on real daemons

**How it showed.** Three machines of five were upgraded from the build with the earlier protocol, one at a time, as the guide said. A minute later there were two sites. A tag that the old side had
confirmed was denied on the new side, and bound there to other content. A release from the hub cost two copies.

**Cause.** A member that answered with another protocol version counted as a stranger, and a majority gives a stranger up like a silent machine. But the old machines had heard three goodbyes, so they were a majority too.

**Fix.** The transport tells an earlier version from a wrong key. While any voter answers with one, the coordinator has no quorum, and names that voter. It is always the newer side that waits, because the
older build cannot be changed, and the goodbyes make it the site in any case. The guide says to upgrade all machines at once when the protocol changes.

**Cost.** Upgraded machines are not ready, and neither use the origin nor publish, until the last old daemon of their roster has been upgraded or stopped. A seed that comes back with the old build stops a site that is starting.

**Tests.** `TestTheUpgradedSideWaitsForTheLastOlderMachine` and `TestAPeerWithAnOlderProtocolIsNoStranger`.
