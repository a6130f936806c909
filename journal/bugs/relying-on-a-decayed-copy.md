# Relying on a decayed copy

Found by: a developer who attacked another's fix on real daemons.

2027-01-06

**How it showed.** One bit of a keeper's copy decayed. `drain` on the other keeper exited 0, and left one right copy. Publishing the same
files again exited 0 in the same way, and a trim could then remove the only right copy.

**Cause.** A keeper called its copy whole while the files' sizes and times stayed as they were, however old its last hash was.

**Fix.** A publish, a drain and a trim count only a copy that has been hashed since they began. The hash also repairs it. Meanwhile the copy
still counts for the registrar, unless damage is found, so no third one is made.

**Cost.** Each of those reads the copies that it relies on once, unless they are new. Decay that nobody reads is still found only by `kettle verify`.

**Tests.** `TestNobodyReliesOnACopyWithoutAFreshHash`, `TestASpareCopyIsKeptUntilTheOthersHaveBeenHashed`.
