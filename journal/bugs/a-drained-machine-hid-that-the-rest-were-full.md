# A drained machine hid that the rest were full

Found by: an independent test of racks and sites.

2027-01-09

**How it showed.** In a site of one rack, one machine was drained and the rest were full. `publish` waited for ever, where it should exit 6, and named only the drained one.

**The cause.** It exits 6 once every candidate is full, and a drained machine stayed a candidate. [An earlier fix](a-publish-passed-over-a-full-rack.md) left those out only when it looked for a second rack.

**The fix.** If any candidate is full, those that are drained or whose disks fail do not count. The error names one of each.

**Elsewhere.** A drain hands its releases over by the same code. With nobody but drained machines left, both still wait.

**A wrong guess.** The first report named a second rack, and 24 layouts with one all exited 6.

**The cost.** A publish that `drain --undo` would have let through must now be run again. A test demanded that wait, and [has been replaced](../tests-that-the-bug-round-replaced.md).

**The test.** `TestADrainedMachineDoesNotHideThatTheRestAreFull`.
