# Probes that filled a queue

Found by: the author of the fix for paused holders, on real daemons

**How it showed.** With `net.core.somaxconn` at 8, a paused holder was dead after 86 s, and its files were fetched again. With the usual 4,096 it would take 11 hours, or 40 minutes for a seed.

**Cause.** The sign that a paused daemon is alive is that its kernel accepts connections. Each probe was given up after ten seconds, but stayed in that kernel's queue. A full queue drops
new connections, as a machine without power does.

**Fix.** A probe that has been accepted stays open until its handshake ends. The transport gives such a handshake no deadline while all that it sent has been acknowledged, and has TCP send keepalives,
which end it within ten seconds of the machine's falling silent. So it does not matter who else fills the queue.

**What is left.** Once others have filled it, a cut or a change of coordinator loses that connection, and no new one can be had:
`TestAPausedMemberWithAFullQueueOutlivesTheLossOfItsProbe` is expected to fail. The fix also needs Linux, which tells what has been acknowledged.

**Cost.** A keepalive every four seconds for each probe of a paused daemon.

**Tests.** `TestAPausedMemberOutlivesItsQueueOfConnections` and `TestOnlyASiteLinkWaitsForAPausedPeer`.
