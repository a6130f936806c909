# A rolling upgrade bound a tag twice

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** With three of five machines upgraded from 0.1.0, the other two confirmed a tag. The three denied it, and bound it to other content.

**The cause.** Each upgrade is a goodbye, so the old side stayed a majority of itself. The new side started its voters with any majority that had a record.

**The fix.** A converted table gets no voters while a machine of the site answers with the earlier protocol. `status` names it. The upgraded side cannot publish until the rollout ends.

**Elsewhere.** 0.2.0 speaks the same protocol, and shares its voters with this release.

**The test.** `TestAnUpgradedMajorityWaitsWhileOthersRunTheEarlierRelease`.
