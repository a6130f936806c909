# A site that grows tenfold, and that other sites feed

2027-01-10

A few machines are joined by ten times as many, which boot with their first pull. Three or four other sites hold the release, the hub is slow or down, and one of those sites vanishes at the peak.
The target is 1.2 times the floor. **It is about met with unequal links (1.18 to 1.25), and missed with even ones and a small release (1.27 to 1.31).**

All figures are the worst wait over the floor, on real daemons with four cores of a busy machine. Rates are in MB/s, and the first link is the one that vanishes.

| Site | Machines | Port | Links (round trip, ms) | Origin | Release | Floor | 86c6e55f | Now |
|---|---|---|---|---|---|---|---|---|
| Slow hub | 2 + 20 | 8 | 1.5 (30), 1 (80), 0.6 (160) | 0.15 | 40 MB | 19 s | 1.42, 1.68, 1.38 | 1.21, 1.25, 1.22 |
| Spot newcomers | 3 + 21 | 7 | 1 (70), 2 (20), 0.5 (120), 0.25 (200) | 503s | 48 MB | 16 s | 1.70, 2.27, 1.95 | 1.20, 1.20, 1.19 |
| Fast links | 1 + 10 | 20 | 6 (40), 4 (90), 2 (140) | 0.5 | 120 MB | 15 s | 1.66, 1.44, 1.37 | 1.18, 1.24, 1.19 |
| Even links | 3 + 27 | 4 | 1 (40), 1 (90), 1 (140) | 0.25 | 36 MB | 14 s | 1.39, 1.43, 1.39 | 1.27, 1.29, 1.31 |

For the first and third rows the two builds alternated. For the others the old build alternated with the builds of the next table. Single runs of an earlier state gave 1.12 where ports are the limit, 1.21 with racks whose uplinks are,
1.12 from one holder in each site, and 1.17 when the site vanishes near the end. `kettle-lab sim fed` gives 1.10 to 1.16, and gave 1.12 to 1.34.

## Where the time went

I had expected the growth to be the cause. It was not: the first lease left 0.1 to 0.4 s after the first pull. A trace of every lease showed four other things.

- **Thin links were swamped.** Every link got 8 to 32 leases. On 0.25 MB/s a piece then took 20 s, and the fast link idled for the last eight seconds. Nothing raced one import with another.
- **Nearly every lease opened a connection.** Each importer tried three suppliers in search of a base for deltas, and the suppliers differed from file to file. A first piece takes ten round trips, and a later one two.
- **Imports waited for the write-ahead**, 0.2 to 0.9 s each while replicas were displaced or ports were full. That guards the origin bound, which an import cannot touch.
- **The rate limit forgot every delay.** Where `--wan-rate` is the link's real rate, that time never came back.

A vanished site's leases were taken back after 1.6 s, and cost only their unfinished pieces.

## What each change gains

Each row leaves one change out, in three alternating runs. These builds lack the trial of a link's width, which came later and costs up to 0.04.

| Build | Spot newcomers | Even links |
|---|---|---|
| All changes | 1.19, 1.17, 1.18 | 1.27, 1.30, 1.27 |
| Without a width for each link | 1.37, 1.36, 1.37 | 1.42, 1.41, 1.50 |
| Without races between imports | 1.29, 1.22, 1.25 | 1.31, 1.35, 1.28 |
| Without keeping to warm paths | 1.19, 1.20, 1.20 | 1.35, 1.31, 1.35 |
| Without making up for delays | 1.16, 1.18, 1.19 | 1.32, 1.30, 1.33 |
| With imports written ahead | 1.18, 1.19, 1.21 | 1.31, 1.29, 1.30 |

The last three are near the noise. Naming the same suppliers for every file was not timed alone. It went in with two other changes that took 3,000 small files from another site from 14.4 s to 13.1, which is what the old build took.

A link's rate comes from dividing its working time equally among its leases (`uplink.Flow`). That is known at the first return, whatever their number. The route's own estimate, a lease's rate times the slots, is wrong whenever slots are empty.

## What failed

| Attempt | Result |
|---|---|
| Three leases on a thin link, to any importer | 1.57 with even links, against 1.48 before. Each spent most of its time on a new connection. The simulation, which has no slow start, said 1.16. |
| A queue of a tenth of the time that is left | A lender knows only its own link, and took nine leases on 0.8 MB/s. |
| Racing whenever a link would be sooner | Thirteen duplicates, among them leases that were about to end. A link now races only when it is running out of work. |
| Four leases until a link's rate is known | 0.5 s slower on a link of 10 MB/s. The start now follows `--wan-rate`. |
| Narrowing every origin link of a pool from the start | A cold release over borrowed links of 0.8 MB/s went from 1.47 to 1.22. But [a hub with slow connections](bugs/a-narrow-hub-looked-like-a-thin-link.md) took far longer. Such links are now narrowed only once they have been filled, which gives 1.39. |
| Never narrowing the origin link before it has been filled (ccf4c855) | 1.47 with the slow hub, against 1.19. |

## What stands in the way

- **About four seconds are fixed.** From the trace of the even links: 1.0 s for a poll, a handshake and slow start, counted at the rate that is left after the loss; 0.6 s for links that run at 95%; 0.7 s for unfinished and duplicate pieces;
  0.7 s for the last queue; and 1.0 s in which the last pieces spread through ports of 4 MB/s. A floor under about 18 s cannot hide that.
- **A hub that has just gone silent** holds the listing up for six seconds, since [memory stands in only for a hub that is failing](when-memory-stands-in.md). The old build took 2.08 there. With most of that wait, and racks, the new one took 1.56 against 1.63.
  Importing during the wait would need a file to be wanted before its caller has access.
- **Sixty-eight machines did not fit on four cores.** They took 1.45, with a coordinator that ran once a second.
- A width trial and a narrow start cost a hub with slow connections two rounds. Members could report a lease's bytes as they come, and a trial would then take half a second.
