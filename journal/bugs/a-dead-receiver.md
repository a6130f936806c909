# A dead receiver

Found by: the independent review of 068da50.

**How it showed.** A machine lost power in mid-transfer. A minute later its suppliers answered every request with `Busy`, until TCP gave up.

**Cause.** The unsent data counted as a backlog for as long as the socket lived. Once the node had forgotten its rate, a backlog with no
rate meant a clogged uplink. A link was dropped for silence only if it owed data, never if it took none.

**Fix.** A link whose backlog has not moved for ten seconds is dropped, as its other end would drop it. A paused receiver closes its
window, which is no backlog, so it keeps its link. There is no cost.

**Test.** `TestAReceiverThatHasLostPowerDoesNotKeepAnUplinkResting`.
