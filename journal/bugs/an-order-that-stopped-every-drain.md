# An ordered identifier stopped every drain

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** Under `keep ID --all`, `drain` exited 2 on each machine, although all the others had the release. `unkeep` would have ended it everywhere.

**Cause.** [The earlier fix](an-ordered-identifier-was-not-counted.md) took every such copy for the last, and asked nobody.

**Fix.** The drain asks the site's lasting machines that have met the same order. It passes once one that is not drained has hashed its copy. Each machine is marked before it asks, so two that drain together never rely on each other.
The coordinator's tally alone would not do: it counts drained and spot machines, and its reports may be old.

**Other places checked.** The site forgets a drained machine that leaves only if it keeps nothing, so such a copy no longer counts there either.

**Cost.** One machine reads the release once. Machines that run 0.2.0, and other sites, do not vouch.

**Test.** `TestAMachineIsDrainedWhileOthersKeepItsOrderedIdentifier`.
