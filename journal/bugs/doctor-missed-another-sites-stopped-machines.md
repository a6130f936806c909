# `doctor` missed another site's stopped machines

Found by: an independent test of the operator's tools, as a lead.

2027-01-09

**How it showed.** During a change of keys, `doctor` named the stopped machines of its own site, and none of another's. The guide says that it names them, and one that misses a step is locked out.

**The cause.** It read them from its own roster.

**The fix.** While the key file has several keys, the comparison of settings also names each machine that another site lists and that does not answer.

**The cost.** None.

**The test.** `TestDoctorNamesAnotherSitesStoppedMachineDuringAKeyRotation`.
