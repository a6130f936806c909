# After a reboot, a large volume of a retired tag never mounted

Found by: an independent test of the clients.

2027-01-09

**How it showed.** The kubelet's calls got "not ready" and "not found" by turns, for good.

**Cause.** Hashing the held folder outlasted one call. The next then looked the retired tag up, and threw the result away.

**Fix.** A volume that [gets its own folder again](a-pod-that-lost-its-release-at-a-reboot.md) needs no lookup, in whichever call it is mounted. That costs nothing.

**Test.** `TestAPodKeepsARetiredTagThoughItsCheckOutlastsACall`.
