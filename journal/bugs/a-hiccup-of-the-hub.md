# A hiccup of the hub made its fetcher a weak uploader

Found by: a test that failed in CI or on starved cores.

**How it showed.** `TestAnUnchangedFileIsNotFetchedAgain` failed in CI, and then in 2 of 215 runs on starved cores. One machine had the whole file and was
sending it to a late joiner, and the coordinator had the last pieces fetched from the hub again. In the simulation, a stall of the hub for 1.2 s
cost a joiner with a slow port 0.12 copies, ten seconds later.

**Cause.** A lease that ends much later than usual puts its fetcher last in line for a minute. The same mark also meant that the machine cannot be
expected to pass pieces on, unless its uplink had proved itself. A machine that pulled alone has had no chance to, and a slow joiner gives it none.

**Fix.** Only a machine that has kept others waiting counts as lagging: its lease had to be taken back, or its pieces stayed with it alone.

**Cost.** If a sole holder's port crawls both ways, the slack is spent only once its uplink has been measured as slow.

**Test.** `TestAHiccupOfTheHubCostsALateJoinerNothing`.

**The tests of exact counts.** That was not the only way for them to fail. On starved cores a real node is silent for a second, or sits on its pieces,
or the stand-in hub stalls, and the site then spends slack as it should: `TestASuccessorThatConfirmsNothingIsPassedOver` failed 9 of 28 runs.
Every such rule waits for at least a second. So the tests of real nodes demand the exact count if all their pulls fetched for less. Otherwise
leases for the weights may stay within the origin bound.
`TestAnUndisturbedSiteSpendsNoSlack` always demands it, on a simulated clock. Small files, proofs, and a joiner beside several holders, are still counted exactly.
