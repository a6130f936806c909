# A host that had moved failed its commands

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** After a change of `listen`, `pin --host` did its work and exited 5, for a day.

**The cause.** The directory lists the old address as gone, and `--host` chose both entries.

**The fix.** A machine that has gone is only named if the same `--host` also means one that is present, unless the site still misses its disk.

**Elsewhere.** A move to another site has the same cure. `--all` was right already.

**The test.** `TestAHostThatHasMovedIsChosenOnce`.
