# A late return that passed for a recovery

Found by: the simulation, when new fields in messages drew its schedules afresh.

2027-01-06

**How it showed.** A fetcher's uplink failed, and a second later the hub began to ignore `Range`. Healthy nodes waited 33 s, where 18 are allowed.

**The cause.** The slow fetcher came back, and returned leases that it had finished before the hub failed. A lease that is revived or adopted gets a new date, so they passed for the hub's recovery.
Every slot was filled again, and the ignored requests used up the slack that should have replaced that fetcher's pieces.

**The fix.** Such a lease shows no recovery from ignored ranges. In 400 schedules of that pair of faults, those that took over 16 s fell from 122 to 31. The rest were not traced.

**The cost.** None.

**Tests.** `TestAnOldLeaseIsNoSignThatRangesWorkAgain` and `TestARevivedLeaseIsNoSignThatRangesWorkAgain`. It first showed in `TestAHubFailureDoesNotHideABadUploader`, which is unchanged.
