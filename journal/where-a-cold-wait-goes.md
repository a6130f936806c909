# Where a cold wait goes

2027-01-08

## The problem

The cold rows took 1.03 to 1.10 times their floors, where the first version, d29f215, took 1.01 to 1.04. I expected to find idle time on the origin link, or a slow last spread.

The hub's log, each daemon's "sealed a file" line and the pulls' exits split a wait into parts. These are seconds, from one run each on 32 idle cores. The last three columns are the
slowest machine's in each, so they need not add up. The first version logs no seal, and its whole tail is under *Spread*.

| Row | Build | To the first byte | Origin idle | Spread | Seal and read-back | Delivery | Over the floor |
|---|---|---|---|---|---|---|---|
| 60 nodes | d29f215 | 0.36 | 0.01 | 0.03 | | | 0.39 |
| | 134cab5 | 0.08 | 0.00 | 0.07 | 0.41 | 0.06 | 0.56 |
| 2 Gbit/s | d29f215 | 0.68 | 0.01 | 0.05 | | | 0.73 |
| | 134cab5 | 0.41 | 0.00 | 0.04 | 0.49 | 0.04 | 0.94 |
| Frozen fetchers | d29f215 | 0.52 | 0.61 | 0.05 | | | 1.23 |
| | 134cab5 | 0.07 | 0.56 | 0.06 | 0.41 | 0.08 | 1.13 |
| 1,000 nodes | d29f215 | 0.11 | 0.01 | 0.41 | | | 0.48 |
| | 134cab5 | 0.63 | 0.00 | 0.85 (median) | 1.14 (median) | 0.33 (median) | 3.27 |

## The read-back

The guess was wrong. The first version did not read a file back, and that is most of the difference. It must follow the last piece, and in the lab all nodes do it at once, through one machine's memory:
30 GiB with 60 nodes, and 47 with 1,000. Even at 150 GB/s the first is a hundredth of its floor. On separate machines each reads only its own copy, and a release of many shards only its last.

With 200 nodes it was half of the processor time in the tail. A third of that was copying, and as much again finding and marking pages.

## The start

At 2 Gbit/s, 0.38 s passed before the hub was asked anything. Ten nodes form a site in less than the 0.6 s for which a new seed waits to be found by an older site. That wait comes once in a site's life, so the
lab now starts its clock a second after boot. **That changes the measurement and not the product**: compare no small row across it.

With 1,000 nodes, as many commands start at once on 32 cores, and each step from the lookup to the first lease probably waits for a core. I changed nothing there.

## Frozen fetchers

A frozen fetcher is missed after 1.1 s, and near the end the link has nothing else to do. Its pieces are now raced once its lease is overdue by half and it has not reported for 0.5 s, for at most a fiftieth
of the file. In the simulation, with three of twelve frozen at 98%, that takes the time over the floor from 1.06 s to 0.46.

It does not help if one of them is a replica, since no lease is sent until that one is missed. With any three of twelve fetchers as victims, one usually is, and the mean fell only from 1.08 to between 0.79 and 0.95.

## Afterwards

One run each, on 32 cores of a host that was itself busy. The build also has huge pages for the read-back, which gained nothing here.

| Row | To the first byte | Origin idle | Seal and read-back | Whole tail | Wait over floor |
|---|---|---|---|---|---|
| 60 nodes | 0.11 | 0.00 | 0.41 | 0.46 | 1.027 |
| 2 Gbit/s, by the later clock | 0.05 | 0.00 | 0.51 | 0.60 | 1.038 |
| Frozen fetchers | 0.10 | 0.00 | 0.38 | 0.42 | 1.028 |
| 600 of 900, in its two largest sites | 0.46 | 0.06 | 0.22 | 0.81 | 1.032 |
| 1,000 nodes | 0.47 | 1.90 | 0.48 (median) | 2.85 | 1.163 |

I do not know why the last row's link idled. The virtual machine waited 320 s for its processors during these runs.
