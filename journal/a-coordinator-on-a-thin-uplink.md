# A coordinator on a thin uplink

2027-01-05

## The problem

In the sweep, up to 30% of the machines upload at 1% of the usual rate, which can be 10 KiB a second. Draws 3 and 8, of 20 and 30
nodes, did not form a site in two minutes. I took this for a weak machine at the head of the line of succession, which is only a
hash of the addresses. That was wrong. In draw 3 a healthy node was coordinating within half a second, and the weak machine was a
*seed* that could not get in. Because it was missing, seventeen nodes probed it up to ten times a second. Each probe cost it a TLS
handshake of about a kilobyte, and was given up after a second, so none ever finished and it stayed missing.

The simulation did not charge for handshakes. Once it did, it showed this and two more ways to fail:

- A weak node whose heartbeats came late looked for a coordinator, by asking ever more nodes at once. That filled its own link, so
  every answer was late. It then led a site of one, probed everyone, yielded, and started again, for ever.
- If the site grew slowly around a weak coordinator, its members got used to its late heartbeats and never replaced it.

## What I tried

Worst wait over the floor in the simulation, four seeds each. Every fifth machine sends 10 KiB/s, the first in line among them, and
the others 2 MiB/s. "Never" counts the runs that did not finish, or in which a node stayed outside the site.

| Design | 30 nodes, 3 seeds | 100 nodes, 3 seeds | 20 nodes that join one weak seed over 30 s | 100 likewise |
|---|---|---|---|---|
| As it was | 2 never | 1 never | 4 never | 4 never |
| Accepted connections are left to finish | 2 never | 1 never | 4 never | 4 never |
| That, and the coordinator steps down | 2 never | 1 never | 1.06 to 9.54 | 4 never |
| Stepping down, and timeouts that follow the node's own delay | 1.07 to 1.11 | 1 never | 1 never | 4 never |
| All three (kept) | 1.06 to 1.10 | 1.09 | 1.06 | 1.08 to 2.03 |

No two of them are enough. With real processes the first alone let draws 3 and 8 form, in a few seconds.

## How a coordinator knows

Members report the rate at which they have uploaded pieces, but before the first release nobody has one. With only that
evidence, 20 nodes around a weak seed never finished in four runs of four. I considered three other kinds, and built the last:

- **A padded test message.** Timed by its sender, it also measures the other end's load. Timed by its receiver, a lost packet makes
  the link look fast.
- **The round trip from heartbeat to report.** It is just as long when the coordinator is short of CPU, as when a thousand nodes
  join it. Its successor would be too, and each takeover adds to the load.
- **What TCP has acknowledged.** The peer's kernel answers whatever the processes do, and members of older releases need not take
  part. A backlog counts only if little gets through, because a listing for every member can put any link behind.

## Mistakes

My first version let nodes disagree about who was slow. Two of 2,500 random schedules then hung, with each of two nodes waiting
for the other to lead. A node that counts itself slow now says that it is not eligible, so nobody waits for it.

I also let any number of accepted probes stay open. A weak node that led a site of one then filled its link with its own.

[An earlier attempt](a-choked-coordinator.md) to have a coordinator resign did not help, and was removed. It resigned only after
losing its majority twice, and by then no successor had a current budget. This one leaves while it still has its quorum.
