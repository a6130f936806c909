# A pin of many versions locked the store for minutes

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** `pin NAME` with 400 stored commits took over two minutes, went on after Ctrl-C, and held up evictions and SIGTERM.

**Cause.** It read the whole catalog once for each version, and never looked whether it had been cancelled.

**Fix.** It reads the catalog once, and stops between two records. `rm` and `add` already read it once. There is no cost.

**A first attempt** left the daemon deaf to SIGTERM. Announcing the pins also read every listing of the repository for each pin. It now takes the branches from the catalog's index in memory.

**Test.** `TestAPinThatIsCancelledMakesNoFurtherRecord`.
