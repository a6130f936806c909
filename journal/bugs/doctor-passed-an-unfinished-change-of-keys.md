# `doctor` passed an unfinished change of keys

Found by: an independent test of the operator's tools.

**How it showed.** If the last reload of a change of keys was forgotten, every check passed while a machine with the old key could still join. And it named nobody in another site that lacked the new key.

**The cause.** It read the key file, and compared daemons only with each other, and only in its own site.

**The fix.** It compares the file with this machine's daemon, and the daemons' keys across all sites. The other shared settings may differ between sites, and are compared as before.

**The cost.** `doctor` asks the whole fleet, as `nodes` does.

**The test.** `TestDoctorNoticesAKeyThatIsNotYetEverywhere`.
