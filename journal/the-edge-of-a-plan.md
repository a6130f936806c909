# The edge of a plan

10 January 2027

## The problem

[A plan](planned-trees.md) ended for everybody when one machine lagged or asked late, and that was often slower than having no plan. It also took its holders as they came.
With one holder at half of its uplink and another lost, real daemons took 2.3 times the floor.

*Real* means 24 or 25 daemons in network namespaces, in racks of five or six, with ports of 3 MB/s, rack links of 4.5 MB/s, queues of 100 ms and BBR, on six cores of a busy host.
"Before" is 86c6e55f. "Mesh" is the same code as "now" with plans turned off. Most figures for "now" are from a few commits before the last.

## Results

Real, the worst wait in seconds, three runs in turn. The first three rows have 150 pieces and a floor of 13.0 s, and the last has 244 pieces and a floor of 21.3 s.

| | Before | Mesh | Now |
|---|---|---|---|
| One uplink at a fifth | 17.6, 17.1, 17.9 | 17.3, 17.5, 17.1 | **16.0, 15.1, 15.0** |
| Three uplinks at a tenth, from the start | 21.9 (one run) | **18.5, 19.0, 18.4** | 23.4, 18.7, 23.4 |
| Askers spread over 6 s | 17.4 (one run) | **18.0, 18.6, 17.2** | 18.3, 19.2, 18.5 (run afterwards) |
| One holder at half of its uplink, another destroyed | 51.7, 50.1, 48.8 | Over 64 (one run) | **24.5, 24.2, 26.0** |

In the last row, 1.01 to 1.23 copies entered the rack that took most. The rack with the busy holder takes one copy, which is the cure. `scenarios/busy-and-lost-holders.toml`, which is twice as long, took 1.08 times its floor.
Single runs of other shapes: three uplinks that halve took 18.2 s as in the mesh, and 15.6 s against 16.3 without racks. Six of 23 at a fifth took 18.2 s against 18.8.

Simulated, the worst wait over the floor, as the mean of four seeds: mesh / now.

| | 96 pieces, four racks of eight | The same without racks | 480 pieces, four racks of six |
|---|---|---|---|
| Healthy | 1.32 / 1.06 | 1.26 / 1.04 | 1.14 / 1.03 |
| One late asker | 1.33 / 1.16 | 1.26 / 1.04 | 1.14 / 1.04 |
| One uplink at a fifth | 1.40 / 1.16 | 1.29 / 1.09 | 1.26 / 1.06 |
| Three at a half | 1.41 / 1.28 | 1.30 / 1.17 | 1.26 / 1.29 |
| Three fall to a tenth | 1.47 / 1.43 | 1.33 / 1.22 | 1.28 / 1.24 |
| Three at a tenth from the start | 1.53 / 1.54 | 1.34 / 1.26 | 1.33 / 1.36 |
| Ten at a fifth | 1.87 / 1.94 | 1.61 / 1.58 | 1.79 / **1.89** |
| Askers over an eighth of the floor | 1.30 / 1.14 | 1.26 / 1.13 | 1.14 / 1.13 |
| Askers over half of the floor | 1.31 / **1.40** | 1.30 / 1.33 | 1.23 / 1.21 |
| A third of the askers come late | 1.32 / 1.37 | 1.29 / 1.33 | 1.19 / 1.14 |
| One holder at a quarter, another lost | 1.36 / 1.15 | 1.23 / 1.24 | 1.10 / 1.10 |
| One holder at 70%, another lost | 1.34 / 1.14 | 1.19 / 1.17 | 1.10 / 1.07 |

## What each change gained

Simulated figures are for 96 pieces in racks.

- **A seat for one machine.** Two trees have one copy of upload to spare, at their bottom. The laggard's rack moves there. One slow uplink went from 1.40 to 1.10, and one late asker from 1.67 to 1.09.
  The more cautious verdicts below gave 0.06 of that back.
- **Holders by pace.** The coordinator compares how fast the top of each holder's trees gains pieces. A holder at a quarter went from 3.3 to 1.2, and one at 70% from 1.46 to 1.2.
  A holder is now also asked to confirm that it runs, so a lost one is replaced before the members give up.
- **The parent judges a link.** See the wrong guesses. On real sockets the verdict on a link that falls to a tenth came after 0.4 s, where the child had needed over 1.7 s.
- **Feeders.** A further laggard takes equal shares from up to 16 mates. Three halved uplinks went from 1.53 to 1.26.
  **Real sockets showed less**: with two slow uplinks among 39, the worst wait was 16.2 s with feeders and without, and the median 14.4 against 16.0. A rack of six pays a fifth, which is what the mesh loses, so the plan ends there.
- **The piece in flight is broken off** when a member gets a new parent. It was being relayed at a crawl, and held up every link below. Their senders were then taken for laggards. Three falling uplinks went from 1.53 to 1.41.
- **Newcomers are taken in for an eighth of the release**, where it was a sixteenth. With 480 pieces, askers over an eighth went from 1.17 to 1.12. On real daemons such a crowd took 28.4 s against 29.4, in one run each.
- **A trickle ends the plan early.** Askers over half of the floor went from 1.43 to 1.40, with five seeds of six at 1.36 or less. Real runs showed no change.
- **No plan beyond 16 racks or 128 askers.** The bound was 512 at first, but 399 askers of one holder then took up to 51.7 s on a floor of 32, where plans that end early had taken 42 to 44. That leaves large sites to [the mesh's owners](an-owner-for-a-thin-link.md). On links without loss, 60 thin racks had taken 1.07 with trees.

The holder's rack no longer has rules of its own, and a verdict of "slow uplink" no longer ends a plan. That verdict was false whenever the site's ports had been faster a moment before.

## What failed

- **Overdue pieces from the mesh** (commit 41cdd2db). No machine is judged: a piece that is late by three gaps may be asked of any neighbour. With 480 pieces, one slow uplink took 1.48, where the mesh takes 1.25.
  Each helper falls behind with its own children, who then ask for help too, and the machines at the top serve old pieces in place of new ones. Giving the mesh one slot, and children priority, gave 1.32 to 1.42.
- **Late askers inside the trees** (the same commit, with `LATE=1`). They take the live pieces and fill their gaps at the end. A wave of a third took 1.51 against 1.14, since a machine that is moved below a newcomer waits for that one's gap.
- **Fewer slots after a plan ends**: 1.52 against 1.48 for a trickle. **Skipping the holder's trial** gained 0.09 with the earlier mesh, and 0.03 or less with today's.
- **Strict turns among feeders.** BBR gives a connection that is seldom used next to nothing, and the slowest then set the pace: 1 MB/s of 3. Only an idle feeder now holds the others back.

## Wrong guesses

- **The child sees lag best.** In the simulation it does. On real sockets the announcements that show a backlog wait behind the data on the same slow link, and an uneven share of TCP looks like lag.
  The parent knows from its kernel that data waits, and sees both of its links.
- **One sample says enough.** With cores near saturation, healthy links fell to a third for 0.4 s, about once a minute among 22 machines. So a mild lag must last, and a machine that has long had the seat gives it up to the next.

## What stands in the way

- **Several slow uplinks, one below the other.** A link shows that it is slow only once its supply is fast. So laggards on one path are found in turn, a second each, while the holder's rack runs ahead.
  In the two real runs of 23.4 s the plan ended after 2.2 and 2.5 s. In the one of 18.7 s both were found at once, at 1.2 s. In one slow run the mesh then brought the other racks about 5% of the release a second, where it usually brings 6.5%.
  Ending at the first laggard would bound this loss, and give up the first row's gain.
- **A plan that ends is a fresh start of the mesh**, less the pieces that all have. In a trickle the mesh starts cheaply, among few machines, and that cannot be had again later. It costs 0 to 7%.
- **Racks that nobody has named.** The plan ends only if its probe has a fast link. Three racks of eight took 7.6 times the floor in four seeds, and 6.3 before. Six racks of twelve took 6.8, and 7.7 before.
- **The mesh does not import past a busy holder in the same rack.** So a busy holder is passed over only while a plan runs.
