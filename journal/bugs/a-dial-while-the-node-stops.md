# A dial while the node stops

Found by: a test that failed in CI or on starved cores.

**How it showed.** The race detector failed `TestANewKeyRollsThroughASite` in one of 30 runs on starved cores, and with it every test that was running.

**Cause.** A stopping node closes its transport before it waits for its workers. One that polled for published names could dial just then, and so start a
goroutine while the transport was waiting for its last. Go can also panic at that.

**Fix.** Once it is closing, the transport starts nothing for an outside caller.

**Test.** `TestADialAfterCloseStartsNothing`.
