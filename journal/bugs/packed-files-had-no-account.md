# The files of a pack had no account with the coordinator

Found by: an independent test of the swarm, and the recorded check.

2027-01-10

**How it showed.** Small files that had arrived came from the hub again.

| After | Files that came twice | Now |
|---|---|---|
| A clean restart of the fetcher | 154 to 540 of 600 | 0 in three trials |
| A cut of a coordinator that was fetching | Up to 865 of 1,000 | 0 in six |
| Syncs of two seconds | 114 to 200 of 200 | 0 in three |

A hub that took two seconds for each answer also made the pull give up packs that were arriving, and a machine that was cut off went on with a pack's lease.

**The cause.** A pack's files were held back while its lease existed, and for 3 s more. The files are reported only when the pack is sealed or salvaged, which a slow disk or a restart puts off.
Only the pack's key was written ahead to the replicas.

**The fix.** The timer is gone. A pack claims its files until its fetcher is present, has listed its store, has no lease on the pack and is not sealing it, or until the fetcher is dead.
The replicas see the lease until then, and get the files' fingerprints with it. A new coordinator holds those files back until the fetcher has accounted for its inherited leases, as it does for any file.
A pull gives up no pack that its own machine is fetching, and a machine that is cut off ends such leases.

**Options that lost.**

- Returning the lease only after the seal needs no claim. But a slow disk would then hold a slot of the origin link, and a goodbye would still lose the salvage.
- Holding back every tiny file while an inherited pack is unaccounted for needs no fingerprints. But one lost coordinator would then stop every `config.json` in the site for `--dead-after`.
- I first replicated the claimed files as whole stored files, which needed no new rule in the successor. Those wait for every silent member, so the loss of a coordinator that had fetched nothing would have held them up too.

**What it costs.** Each claimed file's fingerprint goes to the replicas twice. Files of a pack wait for a fetcher that has said goodbye until it is back or dead, even those that had not come.
A seal that never ends holds them for a minute, like a hung lease.

**The tests.** `TestAPackClaimsItsFilesUntilItsFetcherHasReportedThem`, the others in `packclaims_test.go`, and `TestANodeThatIsCutOffEndsItsLeaseOnAPack`.
`TestAPackThatFailsHalfWayIsDissolved` demanded the 3 s. It now demands that the salvaged file never comes again, and that another does.
