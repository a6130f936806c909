# Mesh or chains

4 January 2027

In the mesh, a node tells several neighbours what it has and asks them for pieces one by one. The rival is a relay
chain: one predecessor, one follower, and next to no talk. We built it into the daemon (commit 5f7987b, removed in
e3819fd) and ran both. **The mesh stays**, because a bad node costs it almost nothing. Chains were cheaper in CPU,
better for slow receivers, and level on the warm row.

## The rival

`KETTLE_CHAINS=k` has the coordinator put a file's fetchers, or its one holder, in a ring, and hang the other wanters
from it in k chains. A node sends its predecessor one standing request, renewed every 128 pieces, and is pushed each
piece once the predecessor has verified it. There is no cut-through. The coordinator splices out a member that falls
silent, and moves one that keeps losing ground to a chain's end. TLS, hashing, leases and the store are the same.

## Real processes

One binary, the designs taking turns, three rounds; the scenarios are `scenarios/chains/` in that commit. The machine
has 32 cores and was shared, with a load average from 17 to 1,225 as runs began. So compare within a row, and take
differences under 0.03 for noise. Worst wait over its floor:

| | Mesh | 1 chain | 8 chains |
|---|---|---|---|
| Cold: 60 nodes, 256 MiB, 25 MiB/s | 1.008, 1.020, 1.008 | 1.015, 1.034, 1.028 | 1.009, 1.015, 1.038 |
| The same, 3 fetchers killed half way | 1.010, 1.028, 1.014 | | 1.015, 1.009, 1.029 |
| The same, 3 random nodes frozen at 90% | 1.007, 1.032, 1.009 | 1.138, 1.023, 1.046 | 1.112, 1.034, 1.009 |
| Warm: 1 holder, 99 pullers, 128 MiB, 6 MiB/s links | 1.194, 1.162, 1.251 | 1.187, 1.182, 1.184 | |
| 4 of 60 links at half the origin's rate | 1.166, 1.122, 1.155 | 1.071, 1.083, 1.068 | 1.076, 1.034, 1.036 |
| Cold: 12 nodes, 1,500 MiB, 100 MiB/s | 1.018, 1.012, 1.010 | 1.020, 1.015, 1.014 | |

Every healthy pull finished, and origin bytes never passed 1.005 times the file. Several chains make no sense on the
warm row, where they would split the holder's link. The last row is not among the scenario files.

CPU seconds per GiB delivered, in the same runs:

| | Mesh | 1 chain | 8 chains |
|---|---|---|---|
| Cold, 256 KiB pieces | 5.00, 6.45, 4.96 | 4.31, 4.60, 4.30 | 4.29, 4.33, 4.39 |
| Warm | 11.15, 9.66, 10.45 | 7.14, 6.71, 7.01 | |
| Slow links | 8.11, 8.05, 8.56 | 5.93, 5.71, 6.21 | 6.22, 6.13, 6.09 |
| Cold, 12 nodes, 2 MiB pieces | 4.00, 4.07, 4.97 | 3.86, 3.97, 3.84 | |

Control traffic with small pieces was 0.11 to 0.22% in the mesh, and 0.04 to 0.06% in chains. A later mesh (89be3cf)
changed little on the warm row: 1.194 and 1.173 at 9.95 and 9.34 s/GiB, beside the chain's 1.175 and 1.180 at 6.85 and 6.97.

A trial round before these, on slightly older code, went against the mesh: warm 1.514 to the chain's 1.187, and frozen
1.351 to 1.207 and 1.037. The machine was probably short of CPU, which the mesh needs more of. In that round one chain
also scored 2.301 on slow links, with a fast node left behind a slow one. We then stopped judging a node by its pace
under its last predecessor, and stopped chaining the slow to each other.

## Simulated, 1,000 nodes

`sim.Cold` with 48 MiB at 1.5 MiB/s and `Scenario.Chains` set; the range over seeds 1 to 3. Processors are not simulated.

| | Mesh | 1 chain | 8 chains | 32 chains |
|---|---|---|---|---|
| Healthy, 120 MiB/s links | 1.003 | 1.074 | 1.011–1.012 | 1.006 |
| Coordinator and a fetcher killed | 1.008–1.009 | 1.075–1.079 | 1.012–1.017 | 1.006–1.011 |
| 10 nodes frozen at 97% | 1.003 | 1.105–1.122 | 1.061–1.090 | 1.054–1.091 |
| 10 nodes send at a crawl for a minute | 1.014–1.026 | 2.48–2.52 | 2.42–2.45 | 2.41–2.43 |
| Healthy, 6 MiB/s links | 1.080–1.155 | 2.31–2.32 | 1.191–1.203 | 1.116–1.118 |

## Why the mesh stays

A chain stands still until the coordinator notices what is wrong. A death is noticed at once, but a freeze takes over a
second, and near the end there is no time to make that up. A node that receives well and sends badly looks healthy, and
our rule blames its follower. That could be mended, but each such fault needs a detector of its own, while a node in
the mesh just asks someone else.

No one number of chains serves every row, either: the warm row needs one, and 1,000 nodes on thin links need dozens.

The rival was also unfinished. It hung in 75 of 1,000 random fault schedules, where the mesh hung in none. Of those, 69
include a cancelled pull, and it has no place for a node that holds some pieces and no longer wants the rest. That is a
gap in our code, not in the idea, and we did not count it against chains.

## What surprised us

- **A chain 99 deep tied the mesh on the warm row**, and was steadier: 1.175 to 1.187 in six runs, whatever the load. That
  is its arithmetic, one piece's time for each hop: 1 + 98/512. The same sum gives 1.39 at 200 nodes, which we did not
  run. Cut-through would remove most of that term, so a chain with it might well win this row.
- **Slow links favoured the chain**, where we expected it to fail. A slow node with one supplier came within 3 to 8% of its
  floor, and with a mesh of them within 12 to 17%. We suspect that many senders into one thin link cause loss and late
  pieces asked for twice. We did not confirm it, and [capping senders](neighbours.md) did not help the mesh.
- **The mesh pays 15% more CPU on loopback and about half as much again on the warm row.** With 2 MiB pieces and 12 nodes,
  two runs of three were within 4%. So the cost seems to go with pieces and links rather than bytes, and large files
  should see little of it. We did not separate the messages, the extra connections and the order of arrival.
