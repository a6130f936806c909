# A site's last machine took its changes along

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** While site a was off, `unpublish` and `keep` exited 0 in site b. Then b's machines were drained and wiped in turn, and every drain exited 0. When a started, the tag pulled, and the order was gone.

**The cause.** A drain waits until other machines have its vote. [The last of a site](drain-let-the-only-voter-go.md) was excused, as if it were the last of the fleet. It only named the sites that did not answer.

**The fix.** That machine waits until one of another site has saved its table. One site is enough, since sites merge their tables, and to ask all would wait for those that were retired before.
The other machine must not be drained, and in a founded site it must be in touch with the voters. It checks that after it has the records, so its own drain would pass them on.

**Elsewhere.**

- Two sites' last machines could each have left their tables to the other. Hence the check above. A machine of 0.2.0 saves without it.
- A last machine still votes after its drain, and confirmed `unpublish`, `keep` and `unkeep` alone. Those now wait for another site too.
- If every machine is drained and none is stopped, the last voter already waited, and said to stop the others. It is then the last machine. [Two could be left](two-drained-voters-were-told-to-stop.md).
- The last lasting machine beside spot machines hands them its vote, and that change ends only once they have saved it. No bug.
- A site whose `remote` is empty knows of no other, even if one calls it, and waits for none.

**The cost.** The drain of a site's last machine waits while no other site answers. The last of a whole fleet must be restarted without `remote`, or simply be switched off. No message has changed its form.

**The tests.** `TestASitesLastMachineIsNotDrainedUntilAnotherSiteHasSavedItsChanges`, `TestASitesLastMachineLeavesItsTableToNoDrainedMachine` and `TestADrainedLastMachineConfirmsNoChangeThatOnlyItHas`.
