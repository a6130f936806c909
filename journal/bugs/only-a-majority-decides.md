# Only a majority decides

Found by: the independent review of 068da50.

**How it showed.** With a firewall rule that rejected Kettle's port, seven of eight machines each took a copy of a release within
nine seconds. With one that dropped packets, all did after `--split-wait`.

**The cause.** A member whose machine refused connections lost its vote at once, and a minority declared the rest dead after
`--split-wait`. Either way a lone machine shrank the roster to itself.

**The fix.** Only a majority of the last agreed roster uses the origin or changes who votes. `--split-wait` is `forever` by default.
A finite one lets a minority lease, and leaves its roster alone.

That would strand every site that shrinks, so three things came with it.

- *A goodbye is handed over* (`membership/goodbye.go`). The leaver stays in the election, unable to lead, until a coordinator has
  answered. Its own disk then says that it has no vote. Before, a goodbye sent to a coordinator that was itself leaving was lost.
- *Rosters have editions* (`membership/edition.go`). Restarting nodes used to add their rosters up, so one retired machine's disk would
  have brought back the votes of all that were retired after it. Now the later roster says who votes.
- *`kettle give-up`* is the operator's word that the absent are gone.

A site's only voter also saves its own address, so that after a restart under another it does not wait for itself.

**The cost.** A site that loses half of its machines at once, or the coordinator of a site of two, waits for them or for the operator;
it used to go on within seconds if their machines refused connections. A site that was stopped one machine at a time waits for the last
of them. A daemon takes up to 4 s to stop if its coordinator is silent. The roster file is version 2; version 1 is read.

**Tests.** `TestAFirewallBetweenAllMachinesLetsNoneUseTheOrigin` and the rest of `membership/votes_test.go`, and on real processes
`TestASiteThatLostItsMajoritySaysSoAndGoesOnAfterGiveUp` and `TestStoppingAllButOneMachineAtOnceStrandsNobody`.
