# Upload slots, and one estimate of a node's link

2027-01-05

## The problem

On equal, healthy links the swarm was at the floor. Off that path it collapsed without any fault. With 399 machines asking one
holder over 1.2 MB/s links, none finished in three times the floor. The holder accepted every request, from up to 128 neighbours,
so no piece completed. It then dropped neighbours in mid-piece, and sent three copies of which most were thrown away.

The simulation had missed this, because its messages never waited behind bulk data and it judged only bytes. Once they did, the
old code took 8.4 times the floor in that scenario, and 5.5 to 7.2 with weak uploaders. Five of 24 random draws collapsed.

Five separate mechanisms each guessed at the state of a node's link: for congestion, for stalls, for how much to ask for, for a
second connection, and for pausing a coordinator's own download. The invariant that none of them stated is that **a link carries
only what it can finish promptly, and messages do not wait behind it.**

## The design

- Each node has one estimate of each direction of its link. Slots, deadlines and socket buffers all follow from it.
- A sender works on about eight pieces. It answers other requests with `Busy`, and later invites the next in line with `Ready`.
  The receiver chooses its piece only then, so no piece is tied up in a queue while someone else could send it.
- A late transfer is cancelled and resumed elsewhere. Nothing is asked for twice.
- Each socket's send buffer holds a few milliseconds of data. That bounds the queue at the bottleneck under CUBIC and BBR alike.

## What I tried

These are worst waits over the floor, with real processes on eight cores. Most are two runs, and differences under 0.02 are noise.
*Warm* is one holder and 35 others at 6 MiB/s. *Even* is 18 nodes, cold, with links as fast as the origin's. *Middle* is 48 nodes at
2 MiB/s, with 160 pieces.

| Upload slots | Warm | Middle |
|---|---|---|
| No limit (the old code) | 1.11 to 1.14 | 1.42 |
| 4 | 1.22; 1.6 on a loaded host | 1.25 to 1.31 |
| 6 | 1.21 | |
| **8** | 1.10 | 1.19 to 1.24; 1.18 with larger shares for receivers that have few suppliers |
| 12 or 16 | 1.10 | 1.21 |

I expected few slots to win, since each hop is then quick. They lose because the link idles between one piece and the next
request, and whenever two senders meet at one receiver.

| Data in each socket | Warm | Even |
|---|---|---|
| 30 ms | 1.26 | |
| 16 ms | 1.13 | 1.14 to 1.18 |
| 8 ms | 1.10 to 1.11 | 1.09 to 1.12 |
| **4 ms** | 1.09 | 1.08 |
| 2 ms | 1.08 | 1.07 to 1.08, for a fifth more CPU |

Here too I guessed wrong: larger buffers looked safer for throughput. But every piece needs three messages, and they wait in the
same queue.

| Whose turn is next | Even: median, worst |
|---|---|
| The longest wait | 1.09, 1.15 to 1.21 |
| **The wait, weighted by how many pieces the neighbour lacks** | 1.11, 1.12 |

With equal turns, a node that falls behind on a link no faster than the others' can never catch up. I first tried strict priority
for the neediest on the middle case, saw no gain, and dropped the idea. A trace of the slowest node brought it back.

Six download slots instead of ten cost 1.16 to 1.36, because senders then invite receivers that have no room.

## What failed

- **Estimates that feed on themselves.** Slots in proportion to the peer's rate made more transfers, hence smaller shares, hence
  more transfers. They now follow its square root. Bytes counted without their time made one link look a thousand times faster,
  and so every other one slow. Only a sample taken with several peers at once may lower an estimate.
- **Fewer downloads on a thin downlink.** One or two senders give only a share of their links, so an estimate that had fallen too low
  confirmed itself: a healthy node crawled at 53 KB/s for 18 s. A node now always has room for five downloads.
- **A first frame of 16 KiB** made weak uplinks look three times faster than they were. Frames now go down to 4 KiB.
- **Strict priority for good uploaders** starved the weak machines. They get it only for pieces that nobody else has.
- **Chatter.** On an uplink of 9 KB/s, announcements, rate updates and acknowledgements to 35 neighbours filled the link. The node's
  own requests then took 6 s, which its deadlines took for slow neighbours. All three now keep to a twentieth of the uplink.

## What it costs

On healthy, even links the old code was better in a small site: 1.05 against 1.08 with 18 nodes. The new one also uses more CPU at
such rates, between 7% and 28% for each byte, for shorter frames and more messages.

## What is left

A piece must arrive whole before it is passed on, and on a full link a hop takes as long as eight pieces. The last node is therefore
20 to 30 pieces behind the first. That is nothing in a real shard, but a quarter of a release of 100 pieces. Forwarding blocks before
their piece is verified would remove it. I did not build that, because it gives up the rule that a node offers only what it has checked.

## The coordinator's own download

With all else even, the slowest of the 400 machines was the coordinator: a thousand reports a second took a fifth of its 1.2 MB/s. The
report interval now grows until they take a twelfth, but to three times its usual length at most, because silence then takes as much longer to notice.
In the simulation that brought the worst wait from 1.41 to 1.33 times the floor, with a median of 1.32.
