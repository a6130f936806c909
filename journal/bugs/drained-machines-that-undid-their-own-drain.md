# Drained machines were the majority for their own undo

Found by: an independent test of the fixes for drains.

2027-01-09

**How it showed.** Two of three machines were drained, and the third crashed or was behind a refusing firewall. `drain --undo` and `add` exited 0 on the two, and the third later denied the addition.
Before drained machines gave up their votes, and rosters remembered drains, that was exit 5.

**The cause.** An undo first had its machine report that it was not drained. The two then counted as lasting, were over half of the site, and went on within seconds.

With one of three drained, such a denial outlasted the cut, and a crash of the coordinator stopped all downloads, since only two voters were left.

**The first attempt.** An undo waited for a majority while its machine was still drained. That cured the first two cases, but not a side that had gone on after `give-up`, nor the crash.

**The fix.** Both changes are undone: a drained machine keeps its vote in the membership, and rosters do not remember drains. Their own bugs were only waits.

**The test.** `TestADrainIsUndoneOnlyOnceTheSiteHasHeardOfThat` guards the undo.
