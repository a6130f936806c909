# A user's share of the daemon

Found by: the independent review of 068da50.

**How it showed.** An ordinary user passed thousands of sockets over the control socket, each set to linger for a minute. The
daemon ran out of threads and died. Requests that were announced and never finished took 2 MiB each.

**Cause.** Nothing limited a user's connections, descriptors or bytes. Closing a descriptor can block, and so can reading or
closing a connection that has one in it, and Go gives each blocked call a thread.

**Fix.** Each user has shares of connections, passed files, request bytes and listings that are being sent. A call beyond a
share is refused with the reason. Descriptors are taken only for an addition, of which a user runs 32 at once. Whatever else
may close a passed descriptor runs on at most four threads for each user, and a passed socket is first told not to linger.
Root and the daemon's user have no limits there.

The endpoint asks the kernel which user has the other end of each connection, since anyone can call from any loopback
address. It limits the connections of each user and each other machine, and the size of a request's header.

A caller's large replies wait for each other beyond 256 MiB. Each user of the machine is sure of 32 connections, since one who
hides behind the machine's other addresses could otherwise use up the total.

**Cost.** One user cannot run more than 1,024 commands, or keep more than 1,024 connections to the endpoint, on one machine
at once.

**Tests.** `TestAUserHasAShareOfTheConnections`, `TestHalfSentRequestsHaveAShareOfMemory`,
`TestAUserHasAShareOfTheDescriptors`, `TestASocketThatLingersHoldsUpNobody`, `TestACallerHasAShareOfTheEndpointsConnections`.
