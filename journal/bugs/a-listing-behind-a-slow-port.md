# A listing behind a slow port

Found by: the independent review of 068da50.

2027-01-05

A listing of 99,000 files never reached a machine whose port had fallen to 100 Mbit/s. It takes over a second there, and heartbeats wait
behind it. The member took its coordinator for silent, found it again, and opened a new session, on which the listing began again.

The transport now counts the bytes of a large message on a session as they arrive, and a member does not give up while that count rises.
The coordinator does the same for a member that is sending a listing, and goes on with its heartbeats; the first fix had missed that.
Nothing else changes: only a heartbeat says who may grant leases. The cost is that a member notices a frozen coordinator only after what
that had already sent.

At 4 Mbit/s the listing still never arrived, because the transport gave a message 10 s and a second for each MiB, however well it moved. Each
256 KiB now earns it another 10 s (`TestALargeMessageMayBeSlowButMayNotTrickle`). A slow sender therefore keeps its share of the memory for large messages longer.

`TestACoordinatorIsNotSilentWhileALargeMessageIsArriving`, `TestAMemberStaysPresentAndAnsweredWhileItsLargeMessageIsArriving` and
`TestALargeMessageInASessionCountsAsProgress` show it.

On that port the pull then waited for ever for the hub's own answer, which [had a deadline too](deadlines-that-ignored-progress.md).
