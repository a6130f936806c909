# No BBR inside a site

2027-01-05

## The problem

On separate machines, a release that started at one holder took 1.43 to 1.49 times its floor, and so did 4c99ebf. The simulation
said 1.07, and cold releases on the same machines took 1.01. I suspected the slots. But the machines' default congestion control was
BBR, and with CUBIC or Reno as the default the same binary took 1.10 to 1.17.

`ss` showed why. Between 6 and 14 connections of a machine had data waiting, yet their pacing rates added up to a median of 305 Mbit/s
on a link of 320, and as little as 160. Most were below their congestion window. Our reading is that BBR paces each connection at the
share that it last got, and raises that by a quarter in eight round trips. A swarm's connections start and stop with each piece, so they
cannot take up what the others leave.

## Options

25 machines, links of 320 Mbit/s, packets of 1,500 bytes, 1 GB. The table has one run of each.

| In-site connections | Median | Second worst | Worst |
|---|---|---|---|
| The machine's default, BBR (6ac6531) | 1.22 | 1.40 | 1.44 |
| **CUBIC, selected before `connect` and `listen`** (5a25268) | 1.05 | 1.08 | 1.29, on a machine that was out of CPU |
| The same, with CUBIC as the machine's default | 1.05 | 1.08 | 1.13 |

Switching a connection to CUBIC after it was made gave 1.28 to 1.40 in earlier runs. I had expected it to be the same as switching before.
The likely cause is that BBR has by then turned pacing on for the socket.

Where the daemon may not select CUBIC it takes Reno, which is always allowed. Between sites BBR stays, since it bears loss on long paths.

With 55 machines that asked over three seconds for 2 GB, four runs took 1.065 to 1.103. 7e69a4a took 2.44, with 22 machines mute.

## What it costs

CUBIC keeps a queue at each port, and that hurts in two places. Neither is wholly cured.

- **An origin that sends with BBR yields to that queue.** 113 machines with links of 320 Mbit/s pulled 1 GB at 30 MB/s. With the hub on BBR,
  five runs took 1.035 to 1.21, where 4c99ebf took 1.02. With the hub on CUBIC they took 1.02. In the worst run the origin link was a third
  empty from second 4 to 24, which matches the 20 s that the coordinator waited before it tried more slots. That wait now starts at
  2 s and doubles. In alternating runs this took 1.061, 1.068 and 1.054, against 1.084, 1.113 and 1.126 with the fixed wait (9453b2c).
- **Thin links.** 399 askers of one holder at 1.2 MB/s take 45 to 47 s, where 7e69a4a took 42. Part of that may be the 0.11 of a copy that
  7e69a4a also took from the origin.

The machines' queues were deep. A switch with shallow buffers was not tried.

## Spare slots for the origin

Each origin stream slows down once the swarm shares its fetcher's port, so the slots that filled the link at the start no longer do.
Two cures ran in turn on 56 separate machines, with the hub on BBR:

| | Worst wait / floor |
|---|---|
| Neither | 1.017, 1.022, 1.036 |
| Try more slots as soon as the total falls by a tenth (f466557) | 1.015, 1.061, 1.017 |
| **Keep eight spare slots from the start** (a6ddad7) | 1.015, 1.014, 1.012 |
| 4c99ebf | 1.019 |

Reacting takes seconds, since leases must end before they say anything. On 113 machines spare slots took 1.016 to 1.019. Links between
sites keep the small margin, since more leases at once overshoot `--wan-rate`.

Thin links are mended in [A peer with many links](a-peer-with-many-links.md).

CUBIC's queue has one more cost. On a port that crawls behind a queue of seconds, reports wait too, and the member falls silent. An audit
waits for silent holders, who may have the right piece. With 6 of 16 such ports a repair took 76 to 95 s, and 17 to 20 s without that wait.
The wait protects the origin bound, so it stays.
