# A hub out of reach

2027-01-04

On separate machines, a site whose packets to the hub vanished took up to 43 s over small releases that another site held.
I cut five real nodes off from the hub in the lab, and had them ask for five releases in turn, which the other site had
(`scenarios/audit/releases-without-origin.toml`). The daemons' logs show two waits, and both began afresh for each release.

- **The listing took 6 s.** That is how long a question waits for the hub before memory stands in.
- **The first byte took 2 to 30 s more.** Health was kept for each release, and three leases had to fail. A fetcher's patience
  doubles with each stall, until the 10 s that a dial may take. So the only thing that the site did remember made it slower each time.
  A file of one piece has one lease at a time, and that makes 6 + 3 × 10 s.

I weighed three cures, and built the last.

**One health for all releases** is the least code. But a missing file or a refused token would then count against every release,
the listing would still take 6 s, and nothing tests the origin while nothing is wanted. A day after the link had healed, the next
release would still begin in another site.

**Letting each lookup be the test**, with a short wait once one has gone unanswered, has the same flaw whenever the hub is slower
than that wait. It is worse, too: the pull gets a remembered commit although the hub is well. The third design comes to this if its probes
are never answered. So crippled, it took 12.7 MB of a release from the other site, 3 s after a hub with a delay of 300 ms had come back.

**A probe** keeps the memory true. `uplink.Contact` holds one fact: since when the hub has owed an answer. A lookup or a failed lease starts
that clock, any answer stops it, and while it runs the members take turns to send a `HEAD`, one a second. After 6 s, the same wait that a
lookup had, the hub is out of reach. Questions then wait a quarter of a second, and releases start in the state that overdue leases
already led to. So leases on the origin go out as before, under the same accounts, and the first to deliver ends the imports.
In the test above (`TestNothingCrossesOnceTheOriginIsBack`) no byte crosses. A hub that answers within a second is never probed.

The worst wait of five nodes, in seconds, in two runs of each on a busy machine:

| Release, in order | Before | After |
|---|---|---|
| 24 MiB | 8.3, 8.3 | 6.4, 6.3 |
| 24 MiB | 8.2, 9.2 | 0.6, 0.6 |
| 2 MiB | 9.1, 12.1 | 0.4, 0.3 |
| 40 MiB | 12.5, 13.4 | 1.0, 0.7 |
| 8 MiB | 16.1, 16.2 | 0.5, 1.0 |
| One file of 200 KiB, after three larger releases, in a run of its own | 36.1 | 0.4 |

I did not reproduce all 43 s. Any status counts as an answer, on purpose: errors come fast, and cost a release only seconds.
Bare URLs have no such memory, since each has a server of its own. Nor does a successor inherit it; it pays the 6 s once.
