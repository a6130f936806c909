# A slow machine finished no version of an order

Found by: an independent test of watchers and orders

**How it showed.** It began 12 steps and finished none.

**Cause.** A fetch was cancelled as soon as a newer version made it unwanted.

**Fix.** It goes on while it makes progress, and then stands in for the newest. [The design](../which-version-is-next.md) has the options and costs.

**Elsewhere.** `prefetch --follow` starved likewise: none of 100 steps. Following an organisation already finished each.

**Test.** `TestAMachineThatIsSlowerThanThePublisherFinishesSomeVersions`, `TestAFollowingPrefetchLetsASlowMachineFinishSomeStep`.
