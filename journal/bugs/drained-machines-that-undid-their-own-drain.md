# Drained machines were the majority for their own undo

Found by: an independent test of the fixes for drains.

2027-01-09

**How it showed.** Two of three machines were drained, and the third crashed or was behind a refusing firewall. `drain --undo` and `add` exited 0 on the two, and the third later denied the addition.
Before drained machines gave up their votes, and rosters remembered drains, that was exit 5.

**The cause.** An undo first had its machine report that it was not drained. The two then counted as lasting, were over half of the site, and went on within seconds.

**The fix.** An undo first waits for a majority while its machine is still drained, and so has no vote.

**What is left.** A side that has gone on after `give-up` or `--give-up-after` is such a majority. `TestAMachineThatMissedAnUndoDeniesNoLaterAddition` shows the first. That part is still a regression.
Having rosters forget drains again should cure the case of a restart; it was not tried.

**Elsewhere.** A machine that stops being marked `--spot` was not checked.

**The test.** `TestDrainedMachinesAreNoMajorityForTheirOwnUndo`.
