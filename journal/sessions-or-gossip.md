# Membership: one session with the coordinator, not gossip

2027-01-04

## The problem

The plan was hashicorp/memberlist, one pool per site, with a coordinator elected over its view. But the coordinator
needs more than gossip gives. To keep the origin bound it must know who holds what, who has gone quiet within about a
second, and whether it has a majority right now. So every member needs a conversation with the coordinator anyway, and
the question was whether gossip earns its place beside that.

## The options

**Gossip.** Commit `1583fb6` has 1,000 bare memberlist processes, encrypted, with LAN defaults.

**Sessions.** Every node keeps one mutual-TLS connection to the coordinator and reports on it. The coordinator keeps
the roster and sends its changes back. All rank the roster by a hash, so on losing the coordinator all walk down the
same line.

| 1,000 processes on one machine | Gossip (one run) | Sessions (whole daemons) |
|---|---|---|
| Until every node sees the whole site | 44 s, and 607 CPU seconds | 2.0 to 3.4 s |
| Idle | 2.6 cores | one report a second from each node |
| Until a frozen node is worked around | 13.4 to 14.3 s | 2.6 s by construction; 1.1 s at 60 nodes |
| Until a killed coordinator is replaced, under load | not built | the origin link idled for 1.2 s |
| Connections | none | 1,000 at the coordinator, 1 elsewhere |

## The choice

Sessions. One mechanism does membership, failure detection, majority and reports, and it is plain decision code, so the
simulation runs all of it. With gossip the election would have been the one part that the simulation could not.

The price is real. The coordinator has a connection per member, and at 1,000 members it idles at about 40 MiB where the
others take 16. Its message rate is flat only because members report less often in a large site, which makes a frozen
node cost more there. A member that cannot reach the coordinator needs another to relay for it, which gossip gets free.

## What went wrong

I assumed that a silent coordinator is a sick one. On an overloaded machine it is only last in the queue. In one
1,000-node run its followers timed out, each redialled both it and the successor, the 2,000 handshakes starved both,
and the next in line took over needlessly three times in 14 s: 1.5 times the floor. Followers now allow for how late beats have lately
been, and leave a coordinator with an open session alone for a while. The same scenario then gave 1.06, and 1.28 and
1.80 when other work loaded the machine heavily. The last of those still changed hands needlessly.

I also gave a founding coordinator a flat second to be found by any running site. That second landed on every
benchmark that pulls right after boot: 1.034 against 1.007 on a 10 s floor.
