# A site denied what a few machines added behind a cut

Found by: the project's own tests, as a known issue.

2027-01-09

**How it showed.** Under a third of a site went on with newcomers, or after its own `give-up`. The rest said that its additions did not exist.

**The cause.** The rest forgot machines that had kept nothing, unless they were enough to go on by themselves.

**The fix.** Every machine that is silent, or has died without a goodbye, may know more. That cure [had been dropped](../restored-disks.md) because after any churn no identifier is denied again. That is its cost: a mistyped one exits 5, and not 3.

**Elsewhere.** Short identifiers use the same list.

**The test.** `TestASiteDeniesNoAdditionOfAFewMachinesThatHaveGoneOnWithNewcomers`, `TestAMachineThatKeptNothingIsRememberedUntilItIsBackOrGivenUp`.
