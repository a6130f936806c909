# An overwritten disk stayed on the register

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A new machine ran once with an empty folder, and then got the backup of the one that it replaced. After the site's next restart, publishing waited, and said to bring back that machine, which was running.
A cloned machine that once booted without its data disk had the same effect.

**The cause.** A disk that has had another address does not displace the one at its new address. So the empty disk stayed on the register for good.

**What was tried.** The narrowest rule that cures it: a copied disk displaces the other, and only under a leader. In a simulated site of twelve that denied a confirmed tag. The displaced disk had only moved. It came back
behind a cut and published with three voters, which were then rolled back while it was off. Without the rule, the site waits for it.

**Why it stays open.** The machines that answer see the same in both histories, and an overwritten disk can leave no word. Entering new disks later would leave each of them open to that history meanwhile.

**What has changed.** `status` warns on every machine once the other disk has the address, and `give-up` then prevents the wait. The wait itself names "an earlier disk of" that address.

**Elsewhere.** [A machine that moves to another site](a-machine-in-another-site-stayed-on-the-register.md) can leave word, and now does.

**The tests.** `TestADiskThatABackupHasOverwrittenLeavesTheRegister` is expected to fail. `TestABackupThatTakesAnAddressHidesNoTagOfTheDiskThatWasThere` fails with the rule that was tried.
