# A request that waited out a pause

Found by: the recorded check of the promises.

**How it showed.** Clients connected to the endpoint, the daemon was paused for a minute, and they sent their requests. When it woke, it reset many of those connections.

**The cause.** A request's headers have ten seconds, and an idle connection two minutes. Go fails a read whose deadline has passed, even if its data are waiting in the socket.
The deadline of a peer's large message had the same fault.

**The fix.** Such a read gets one more second, counted from when it finds that the deadline has passed. The control socket's reads have no deadline, and a peer dials again after
a handshake that has timed out.

**The cost.** A slow client keeps its connection for eleven seconds, not ten.

**The tests.** `TestARequestThatCameDuringAPauseIsAnswered`, `TestARequestThatTricklesHasOnlyOneLastLook` and `TestALargeMessageThatCameDuringAPauseIsRead`.

**What is left.** Since the fix, the check has also met a connection that was closed cleanly, on an idle machine. No log was kept, and it has not been traced.

A read that times out beside a waiting request resets its connection. A clean close means something else: either the connection was closed before the request was sent, or the request was read, and then its handler
was aborted or the daemon ended. The first is right if the client had been silent for eleven seconds before the pause.

It could not be brought back. The case was run some twenty times, with 3 and with 32 threads, with the race detector, and with a log of every aborted handler and failed read. So were about 300 shorter pauses with
48,800 waiting requests. All were answered. If it returns, keep the daemons' logs: a handler's panic would be there.
