# A drain that was undone behind a cut

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A drained machine was cut off, and went on alone. `drain --undo` and `add` exited 0 there, and the rest of the site denied the identifier.

**The cause.** A site forgets a drained machine that falls silent, since that can have taken on nothing. But the undo asked nobody.

**The fix.** The machine first reports that it is no longer drained, and removes its mark only once a majority has saved that. A side that has gone on without most of its site does not count.

**The cost.** `drain --undo` waits, until its `--timeout`, while most of the site is out of reach.

**What was left.** After `give-up`, the drained machine is a majority by itself. That has [its own entry](a-drained-machine-was-forgotten.md).

**The test.** `TestADrainIsUndoneOnlyOnceTheSiteHasHeardOfThat`.
