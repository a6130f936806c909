# The origin rate missed a whole response

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** With `--origin-rate 4MiB/s`, 62 MiB came in 0.4 s from a server that ignores `Range`. With ranges they took 15.9 s.

**Cause.** The coordinator spaces leases, and such a file is one lease.

**Still open.** No cure was built. The node could draw on the rate as it reads, as an audit does. But the coordinator has counted the lease's bytes already, and a long pause can lose a response that cannot be resumed.

**Test.** `TestTheOriginRateCapsAServerThatIgnoresRange` is an expected failure.
