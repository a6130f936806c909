# CI starved its own daemons

Found by: a run of CI.

**How it showed.** `TestClientsUnderFaults` failed twice in CI, since fewer than ten publishes succeeded. Its record showed no wrong answer,
only timeouts. Alone on two cores, and without the race detector, it confirms about fifty, each in a tenth of a second between faults.

**Cause.** `go test ./...` runs as many packages at once as there are cores, and each of those as many tests. With the race detector and the
simulations among them, the load was 140 to 700 on 32 cores. The same load made tests that count origin bytes fall back from their exact
count to the bound.

**Fix.** `.ci/run` runs the simulations first, and then the other packages, four at a time. No test has changed.

**Cost.** CI takes a few minutes longer.

**Tests.** `TestClientsUnderFaults`, as it was. It still fails on cores that are starved on purpose.
