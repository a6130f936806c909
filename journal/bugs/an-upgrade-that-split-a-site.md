# An upgrade that split a site

Found by: a tester of operations, on real daemons

**How it showed.** Three machines of five were upgraded from the build with the earlier protocol, one at a time, as the guide said. A minute later there were two sites. A tag that the old side had
confirmed was denied on the new side, and bound there to other content. A release from the hub cost two copies.

**Cause.** A member that answered with another protocol version counted as a stranger, and a majority gives a stranger up like a silent machine. But the old machines had heard three goodbyes, so they were a majority too.

**Fix.** The transport tells an earlier version from a wrong key. While any voter answers with one, the coordinator has no quorum, and names that voter. It is always the newer side that waits, because the
older build cannot be changed, and the goodbyes make it the site in any case. The guide says to upgrade all machines at once when the protocol changes.

At first the wait ended after `--dead-after` of silence, and a tester then split the site with a cut of 75 s. It now lasts until that voter joins, refuses connections or is given up.

**What is left.** A coordinator that has never heard the old machines cannot tell them from machines that are off, and gives them up. To stop again whenever a dead member answers with the old protocol
would let one machine with an old image stop a whole site, so that was not done. `TestTheUpgradedSideWaitsForOlderMachinesThatItHasNeverHeard` is expected to fail.

A firewall that refuses looks like a daemon that has stopped, and ends the wait too. The two sites used to outlast it. Now a voter that has once answered with the older protocol stops the
upgraded side whenever it does so again, even after its death, until it joins or is given up: `TestTheUpgradedSideWaitsThroughAFirewallThatRefuses`. While the firewall lasts, nothing tells it
from old machines that are retired in the upgrade, and to wait for those would stall that plain use. `TestTheUpgradedSideWaitsWhileAFirewallRefuses` is expected to fail.

Since the wait lasts through silence, it also outlasted a machine that came back upgraded at another address, as a tester found. An old disk does not say which address it had, but its roster lacks the new one,
and `Join` now says so. The wait ends after `--dead-after` if there are as many such disks as addresses that have gone: `TestTheUpgradedSideStopsWaitingForAMachineThatHasMoved`. If some
other machine is missing too, or has died lately, it could be that one's disk, and the site still waits for `kettle give-up`. So it does for an old machine that never returns, since ending that wait
is what let a cut split the site: `TestTheUpgradedSideGoesOnWithoutAnOlderMachineThatIsSwitchedOff` is expected to fail.

**Cost.** Upgraded machines are not ready, and neither use the origin nor publish, until the last old daemon of their roster has been upgraded or stopped. One that loses power meanwhile needs `kettle give-up`. A seed that comes back with the old build stops a site that is starting.

**Tests.** `TestTheUpgradedSideWaitsForTheLastOlderMachine` and `TestAPeerWithAnOlderProtocolIsNoStranger`.
