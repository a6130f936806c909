# A drained machine published a part

Found by: an independent test of the fixes for drains.

2027-01-09

**How it showed.** `publish --part 2/2` on a drained machine led to a bound tag, although such a machine publishes nothing.

**The cause.** Only the machine that publishes the whole looked at its mark, and that is the one with part 1.

**The fix.** Every other part looks before it joins the rest.

**Elsewhere.** A part that is waiting when its machine is drained still counts. It is never a keeper, and the tag is bound only once two others have its files.

**The cost.** The other parts wait, and name the one that is missing.

**The test.** `TestADrainedMachinePublishesNoPart`.
