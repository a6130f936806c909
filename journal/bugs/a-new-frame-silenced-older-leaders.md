# A new frame silenced older leaders

Found by: an independent test, before [the change](../dividing-the-holders.md) was released.

**How it showed.** In a site of 280 with a new coordinator and older leaders, 43 pulls never ended. The same happened the other way round.

**Cause.** `Allot` had a new frame number, and replaced frame 59. A leader drops the frames that it does not know, and acknowledges no bundle that is then empty. A few such bundles fill a trunk's window for good.

**Fix.** `Allot` is frame 59, with a new field, so both releases know every frame on a session. An older leader passes it on empty, and the holder behind that leader then shares its port without lots.

**Test.** `TestEveryMessageIsDocumented` holds the number to the protocol's table. The tester's two mixed sites passed, once each. No test in the project runs an older leader.
