# A squatted endpoint

Found by: the independent review of 068da50.

**How it showed.** Any user could listen on the endpoint's port while the daemon restarted. They then got other users' tokens, and could
answer with any weights. The daemon came back, logged one warning, and said that it was ready.

**Cause.** Nothing kept the port between two daemons, or between two nodes of one daemon whose address had changed. A taken default port
was let pass, for the sake of several nodes on one machine.

**Fix.** The packages have a socket unit, and the daemon takes its listener from that. It keeps its sockets across a change of address.
If the default port is taken all the same, the node still serves its site, but it is not ready, tells systemd nothing, warns in `status`,
and takes the port as soon as it is free. Without a service manager nothing can keep a port for a process that is not running, so the guide
advises a privileged port there.

**Cost.** A client's request starts a stopped daemon, unless the socket unit is stopped too. Another `endpoint` must also be given to
that unit. Several nodes on one machine each need an `--endpoint` to be ready.

**Tests.** `TestANodeIsNotReadyWhileAnotherProgramHasItsEndpoint` and `TestTheEndpointsSocketCanComeFromSystemd`.
