# A request that waited out a pause

Found by: the recorded check of the promises.

**How it showed.** Clients connected to the endpoint, the daemon was paused for a minute, and they sent their requests. When it woke, it reset many of those connections.

**The cause.** A request's headers have ten seconds, and an idle connection two minutes. Go fails a read whose deadline has passed, even if its data are waiting in the socket.
The deadline of a peer's large message had the same fault.

**The fix.** Such a read gets one more second, counted from when it finds that the deadline has passed. The control socket's reads have no deadline, and a peer dials again after
a handshake that has timed out.

**The cost.** A slow client keeps its connection for eleven seconds, not ten.

**The tests.** `TestARequestThatCameDuringAPauseIsAnswered`, `TestARequestThatTricklesHasOnlyOneLastLook` and `TestALargeMessageThatCameDuringAPauseIsRead`.
