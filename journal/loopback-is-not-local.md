# Loopback is not local

2027-01-10

The endpoint relayed writes to the hub for any caller on loopback. A sidecar, an SSH tunnel or a reverse proxy on the machine calls from loopback too, so it opened writes to whoever could reach it.

| Design | Why not |
|---|---|
| Refuse a request with `X-Forwarded-For` | A proxy that passes bytes on adds no header |
| Ask the kernel whose socket it is | A proxy runs as some ordinary user |
| **No writes by default** | Chosen. `--allow-writes-from 127.0.0.0/8` restores them, as the operator's word that no such proxy exists. |

Jobs under `kettle run` still write: they come by the daemon's Unix socket, from a port that lasts only as long as the job.

The default would also have refused POSTs that change nothing, which loopback had been hiding: a bucket's `paths-info`, `git fetch`, the check of a model card, and logging in. Those are now relayed as reads.
Bucket downloads from pods had been refused for that very reason. Logging in stays on loopback, since its answer is a token.

It was also proposed to take no token off loopback without TLS. That was not built. The token has crossed the network by the time it can be refused, and the hub's client sends one even for public
models, so the refusal would stop most pods. The security page still says that the endpoint has no TLS.
