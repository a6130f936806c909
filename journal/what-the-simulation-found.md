# What the simulation found

4 January 2027

The core passed its scenarios with real processes when we first ran it through 1,000 random schedules. 17
failed. Each repair uncovered rarer failures, down to 11 in 50,000 fresh seeds. The seeds are kept in
`lab/sim/sim_test.go`.

**A majority was not enough.** We had assumed that if only a majority leases, the bound follows.

- A coordinator that is cut off leases for a second before it notices. Leases now wait for the successors.
- Both sides of a split could fill up with newcomers, and at a first boot they did. The roster now grows
  only under a majority.
- A copy of the accounts was trusted for ten seconds, and no time is right: a coordinator can be replaced,
  and return, in less. Members now carry a term. Our first terms counted up by one, so that an old
  coordinator and its successor could open the same one; a successor's now leaps.
- Two coordinators could each hold half, and each claim the tie.
- A coordinator with no copy had a whole new slack to spend. It now has a 25th of the file.

**Remedies hid faults.** A lease on a dead origin link was taken back just before its fetcher would have
reported the silence, and granted again, for ever, so the site never turned to another. Revoking a silent
member's lease wasted a piece, which a file of four pieces cannot afford.

**Some faults cost a minute.** Timing each kind of fault against each role (12 nodes, 256 MiB, a floor of
10.2 s) showed most costing under 2.5 s, and these, as the worst of six seeds:

| Fault | Before | After | Cause |
|---|---|---|---|
| Fetchers throttled at the start | 73 s | 2.0 s | The first to ask held every slot, and its rate passed for the origin's. |
| Fetchers throttled at 97% | 38 s | 2.0 s | A piece counted as safe once two slow nodes had it. |
| Fetchers that barely upload, at 97% | 24 s | 4.6 s | The same. |
| The coordinator goes deaf at 50% | 58 s | 0.7 s | It could still send, and told its successors to drop their copies. |
| Fetchers go deaf at the start | 59 s | 2.4 s | They went on reporting, and looked well. |

One more showed only as a broken bound: after a cut had healed, a node kept asking on a link that TCP was
still backing off, until it took an honest holder for a liar. A link that ignores a plea is now dialled again.

Not every failure was the core's. Several were the check's own idea of *alive*, and two kinds of schedule
are beyond a design with no consensus on its roster. [docs/design/simulation.md](../docs/design/simulation.md) states them,
and what still fails.
