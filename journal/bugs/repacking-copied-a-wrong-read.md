# Repacking copied a wrong read

Found by: an independent test of b7b3db12.

**How it showed.** While one bit read wrong, `rm` of one addition destroyed another's file.

**The cause.** The rows were copied unchecked, and the new pack was compared only with what had been read.

**The fix.** Each row is checked against its key. A kept row that has no right copy keeps its pack, and the new marks are durable before the old pack goes. It costs a hash of each row and a sync.

**Tests.** `TestAFaultThatPassesCostsNoKeptFile` and `TestAPowerCutOrAnErrorAtAnyStepOfARepackingLosesNoFile`.
