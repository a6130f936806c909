# `rm` on one machine denied the copy of another

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** An addition was pinned on a second machine, which was then stopped. After `rm` on the first, the site said that the identifier did not exist.

**The cause.** A machine that left was forgotten for good if a present one had the same files at that moment.

**The fix.** Every machine that kept something stays on the list of those that are away, until it is back or given up.

**Elsewhere.** One that was listed was also struck out when a member came to keep the same. Now only its own disk at a new address does that.

**The test.** `TestAMachineIsRememberedThoughAnotherKeptTheSameForAWhile`.
