# A fault came too late to strike

Found by: a run of CI, in which one scenario of `make audit` failed. Its log had been cut, and did not say which.

2027-01-09

**How it showed.** The 40 scenarios that it could have been were run again and again, ten at a time on three or six cores. One run in about 320 failed: `last-percent`, with "fault.0 never struck".
Every promise had held. That this was also the failure in CI is a guess.

**The cause.** The lab, and not Kettle. Its faults are due at 98% and 99%, which leaves a quarter of a second to ask twelve daemons who is fetching. On starved cores the pulls ended first.

**The fix.** While a fault that waits for some progress has not had its first try, the hub stops halfway from there to the end. No scenario, limit or seed changed, and on a quiet machine the hub does not wait.
The script of the audit now ends with what each failed scenario printed.

**Elsewhere.** Every fault with a `progress` has the same cure. Pulls that need no hub cannot be held, but their faults are due at 30% at the latest.

**Also traced.** `TestAKeyIsChangedWithoutRestarts` failed in 1 of 24 runs, with fifteen daemons under the race detector on one shared core. Elections had spent the slack, the machine that never gets
the new key may have had two pieces, and the test sets `--dead-after 1h`. That is the known wait for a silent sole holder. The test is unchanged. `TestARunEndsWhileADiskIsFrozen`, which had failed once, passed 15 of 15 on starved cores.
`TestANewSignatureGoesOnFromAnExpiredOne` failed once at a load of over 120: its store stalled, two leases were given up, and 1.3 MB was sent twice where the test allows 1 MiB. No verified piece was fetched again. That test is unchanged too.

**The test.** `TestAFaultStrikesAtItsProgressHoweverFastTheHubIs`.

**Another on a busy machine.** `TestARangeMovesLittleElseThoughSitesDoNotPoolTheirLinks` failed once, at a load of 50, with other checks running beside the tests. Its log shows that the test's own hub sent nothing on any connection for over 1.5 s,
so the site rightly turned to the other one. It passed 24 of 24 runs on two crowded cores, as it did before the last fixes. Why the hub stood still was not traced. The test is unchanged.
