# A hang-up that a child hid

Found by: CI, where the test of [an interrupted `unpin`](an-interrupted-unpin.md) failed in one run of four.

**How it showed.** An `unpin` that had been given up while the daemon was paused was carried out when it woke. With other goroutines of the
caller starting programs all the time, that happened in 3 runs of 20.

**Cause.** The caller hung up by closing its socket. A child shares every descriptor from its fork until its exec, so the socket could outlive the
call, and the daemon saw a caller that still waited. That takes a caller that starts programs or lives on, and not a plain `kettle unpin`.

**Fix.** The caller shuts the socket down before it closes it, which holds for every copy. The same load then passed 60 runs of 60.

**Cost.** Two system calls for each call.

**Tests.** `TestANodeSeesAHangUpThoughAChildSharesTheSocket`. The test that first showed it is unchanged.
