# An ordered alias in conflict became cache

Found by: an independent test of b7b3db12.

2027-01-10

After two sites had moved an alias differently, a machine with an order for it kept neither step, and gave no warning.

**Cause.** An order wanted nothing if its target did not resolve, and a copy stood in only for one that was wanted. The same happened while an alias named a tag that the machine had yet to hear of, and for a tag with two contents.

**Fix.** While the meaning is in doubt, the order wants every live binding that it may mean, and the machine gives up no copy, not even for room. `status` and `keep` name the conflict.
Wanting both tags alone was not enough: a machine with room for one step would have evicted the one that it serves.

**Test.** `TestAMachineKeepsItsStepWhileItsAliasIsInDoubt`. It costs a download of the other side's step.
