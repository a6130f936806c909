# A site denied what a machine added after its goodbye

Found by: an independent test of the fixes to the voters.

2027-01-09

**How it showed.** A machine that kept nothing was stopped cleanly, started behind a firewall, went on by itself, and confirmed an addition. The rest denied it.

**The cause.** [The first fix](an-addition-behind-a-cut-was-denied.md) still forgot a machine that had said goodbye with nothing kept.

**The fix.** Only a drained one is forgotten, since that takes no addition. So after any scale-down without `drain`, an unknown identifier exits 5.

**Elsewhere.** The register of disks never forgot on a goodbye.

**The test.** `TestAMachineThatKeptNothingIsRememberedUntilItIsBackOrGivenUp`.
