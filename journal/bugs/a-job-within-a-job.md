# A job within a job gave the latest tag of a name that the outer one held

Found by: an independent test of clients.

2027-01-09

**How it showed.** In `kettle run lab/m@s1`, a step under a second `kettle run` loaded `s2`. Its client wrote that to the outer job's cache, so the outer job got `s2` from then on. There was no fault.

**The cause.** The inner endpoint took the outer one for its user's mirror. A fleet's name may never go to a mirror, so it asked the daemon.

**The fix.** `run` also puts its address in `KETTLE_JOB_ENDPOINT`. While that equals `HF_ENDPOINT`, an inner job passes on every name that it does not hold, and the outer one makes the check for namespaces.
Going by the inherited names alone was rejected: a job may have pointed `HF_ENDPOINT` at a public hub.

**Elsewhere.** If both jobs held one repository, the outer's revisions went to the daemon too, and were missing from the inner cache. Both are mended.

**What that broke.** An independent test of the fix found that an inner job which outlived its launcher got 502 for those names. It now asks the daemon once the outer endpoint has gone,
by the commit that the outer job holds. `TestAJobThatOutlivesTheOneAroundItStillGetsOtherNames` shows that.

**What was left.** Another independent test found that a hub client in such a job still fails for the outer job's repositories, since the links to that cache dangle. That has [its own entry](a-job-that-outlived-its-launcher.md).

**Cost.** One more variable, and one more hop on loopback for such names.

**The test.** `TestAJobWithinAJobGetsTheTagsThatBothHold`.
