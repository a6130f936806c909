# Node links near the origin's rate

2027-01-04

A run of 1,000 nodes, with links of 1.5 MiB/s and an origin link of 1, had been stopped after two minutes at a quarter of the origin's
rate. Real sites have links in that proportion, so I looked for a collapse. There is none. **The swarm runs a few dozen pieces behind
the origin**, and that run had hardly started. I found no way to shorten the lag, and changed nothing.

All figures are single runs of real processes, several at once on a shared machine. One build gave 1.17 to 1.23 on one workload,
so smaller differences mean nothing.

## What it costs

Worst wait over floor, cold:

| Node link over origin link | 0.5 | 1 | 1.5 | 2.5 |
|---|---|---|---|---|
| Origin 2 MiB/s, 100 nodes, 32 MiB | 1.54, 1.51 | 1.49, 1.48 | 1.23, 1.20 | 1.09, 1.09 |
| Origin 16 MiB/s, 60 nodes, 320 MiB (160 at 0.5) | 1.10 | 1.17, 1.13, 1.12 | 1.04 | 1.02 |

With 12 nodes, 3 GiB and an origin link of 2 Gbit/s, links of 1 Gbit/s gave 1.075, and links of 2.5 gave 1.046. One round that overloaded
the machine gave 1.30 and 1.35 at the ratio of 0.5.

At 1.5 the hub sends its last byte on time, and the rest is a tail of 22 to 50 pieces, whatever the rate. It grows little with the
site: 100 nodes and 300 both gave 1.23. A piece is passed on only once it is whole and verified, it makes several hops, and each hop
shares a link with the sender's other neighbours. So the first row is worse mostly because its file has 128 pieces, and the second's 640.

At 1 and below, nothing is left over to catch up with, and every idle moment of an uplink is lost. Forty nodes on 8 MiB/s kept theirs 93%
full once under way. `scenarios/even-links.toml` is the ratio of 1. The baseline took 1.28 and 1.40 there.

## The quarter

That run had a file of 2 GB, so its pieces were 2 MiB, and each took two seconds of the origin link. With 150 nodes and the same file
and links:

| Seconds | 60 | 100 | 120 | 200 | 300 |
|---|---|---|---|---|---|
| MiB from the hub | 59 | 99 | 119 | 199 | 299 |
| MiB at the median node | 10 | 32 | 42 | 104 | 208 |

After two minutes it too looks broken. In the last 100 s it moves at the origin's rate, 45 pieces behind. At 2 Gbit/s, so many
of the largest pieces would be three seconds. I did not run 1,000 nodes again.

## What tiny rates add

Three more things go wrong on links of about 1 MiB/s.

- **Silence looks like failure.** Full queues made round trips of 0.2 to 0.5 s, so a lost packet can silence a link for the second after
  which another neighbour is asked. On 0.75 MiB/s, nodes took in 1.46 times the file and waited 1.69 times the floor. With six
  seconds' patience that was 1.15 and 1.71, and never asking twice, 1.02 and 1.52. On 8 MiB/s and more they took in 1.02 at most.
- **The coordinator's link fills.** The reports of 600 members came to 5.7 MB in 26 s, which is over a quarter of 0.75 MiB/s. It is 0.2%
  of 1 Gbit/s. On the thin links, members lost the coordinator 4, 199 and 616 times in three runs, and the last had three coordinators. All three
  took 1.9 to 2.0 times the floor. With a coordinator that pauses its download when it goes deaf, two runs had 309 and 379 losses, five and
  four coordinators, and took 1.9.
- **Rescues crowd the fetchers.** A piece counts as ripe after half a second, long before it could have spread, so the starved are sent to
  the few who hold it. One node reached 112 neighbours, in a run that never asked twice. Without rescues the largest daemon of the run
  above took 36 MiB instead of 59, but the swarm was no faster. Rescues are what joins islands, so they stay as they are.

## What I tried

My guess was that a sender should serve one neighbour after another, and not all at once, so that the first could pass the piece on sooner.
I gave uploads turns, and cut the kernel's unsent queue to 32 KiB so that turns would bind. It was never better with these files.
Probably a few TCP flows cannot fill a link whose far ends are busy too. With pieces of 2 MiB it did start sooner: the median node had
40 MiB after 100 s, against 30.

Worst wait over floor, for 32 MiB through an origin link of 2 MiB/s:

| | 64 nodes, links of 2 | 64 nodes, links of 3 | 80 nodes, links of 3 |
|---|---|---|---|
| **As it is** | 1.43 | 1.17 | 1.21 |
| The short unsent queue alone | 1.48 | 1.17 | |
| Two uploads at once, none waiting over 0.7 s | 1.54 | 1.21 | |
| The same, the least sent piece first | 1.47 | 1.22 | |
| Two at once, waiting up to 5 s | 1.60 | 1.23 | |
| The same, the least sent piece first | 1.59 | 1.20 | |
| The same, one at once | 1.78 | 1.31 | |
| CUBIC in place of BBR | 1.52 | 1.16 | |
| Never asking twice | 1.45 | 1.16 | |
| No more neighbours while behind | 1.40 | 1.19 | |
| Up to 32 while behind | | | 1.19 |
| Content with 4, 6 or 12 neighbours | | | 1.17, 1.18, 1.27 |
| Half a second of requests queued on each link | | | 1.17 |
| Mostly the oldest piece first | | | 1.22 |
| The same, two uploads at once | | | 1.24 |

With 40 nodes on 8 MiB/s and an origin link of 16, it gave 1.10 as it is, 1.10 with CUBIC, 1.13 with no more neighbours while behind,
1.14 with rarest first throughout, and 1.26 with four uploads at once. Each of these was a few lines behind a switch, and none was committed.

I also hoped to be rid of the [rule for a choked link](neighbours.md#a-link-far-thinner-than-the-rest), which is a special case. It still
earns its place: 3 of 40 nodes on 640 KiB/s took 55 s in three runs with it, and 66 to 71 s without.

What might shorten the lag is to pass on part of a piece before the whole has come. That needs a proof for each block, and a new protocol.
