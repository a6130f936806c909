# What a gateway takes with it

Found by: the independent review of 068da50.

**How it showed.** `TestAGatewayIsKilled` failed now and then at 1.4 copies: in 9 of 96 runs on starved cores.

**Cause.** Helpers stop once their caches alone hold half the slack. But their running leases can bring another whole slack, and do
when the asker stalls.

**Fix.** The leases count too, up to three quarters of the slack in all. In 120 such runs the bound then always held. One of them showed
a fault of the test: it waited for the first gateway to fetch an eighth, and the second took nearly all. It now kills whichever gets there.

**Cost.** Fewer leases at once on a file of some tens of megabytes. The simulated waits are about the same.

**Test.** `TestAGatewayTakesNoMoreWithItThanTheSlackReplaces`.
