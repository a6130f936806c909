# `rm --all` passed over a machine whose drain had been refused

Found by: an independent test of the core.

2027-01-09

**How it showed.** `drain` exited 2 because of an addition, and the machine was stopped. `rm ID --all` then exited 0, or said that nobody had it.

**Cause.** The machine stays marked as drained, and any such machine left as one that need not come back.

**Fix.** It does so only if it also keeps nothing.

**Other places checked.** Searches for an identifier had that rule already.

**Cost.** Such a machine needs `give-up` if it never returns.

**Test.** `TestAMachineWhoseDrainWasRefusedIsMissed`.
