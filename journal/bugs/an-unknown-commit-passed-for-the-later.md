# An unknown commit in a cache passed for the later one

Found by: an independent test of hub caches.

2027-01-09

**How it showed.** A hub cache was copied from another machine with `cp -r`. With the hub down, a pull exited 0 and left `refs/main` at an older commit than the one that it had delivered.

**Cause.** A commit that the fleet did not remember was taken to have come straight from the hub, when the ref was written. A copy gives an old ref just such a date, and nothing else in the cache tells the two apart.

**Fix.** The pull leaves the ref, exits 5, and names both commits. A ref that is older than the fleet's answer, or that Kettle dated, is ordered as before.

**Other places checked.** Published names already fail in the same way for a commit that they cannot rank.

**Cost.** In an outage, a pull also exits 5 if another client really has put a later commit in that cache, past the fleet. Its own snapshot is complete.

**Test.** `TestAnOutageLeavesNoOlderRefInACacheThatWasCopiedFromElsewhere`.
