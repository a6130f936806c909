# `verify` on an empty keeper

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** Both keepers came back from a restore without the weights. `kettle verify` said "0 damaged", although nobody could pull
the release.

**Cause.** Every kept file that was unfinished or missing passed for one that a new keeper is still fetching.

**Fix.** Once a copy has been whole and promised, all its files are needed, as a pin's are.

**Cost.** None.

**Tests.** `TestVerifyFailsOnAKeeperThatHasLostItsFiles`.
