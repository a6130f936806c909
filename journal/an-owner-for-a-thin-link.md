# An owner for a thin link

10 January 2027

## The problem

On 2,987 daemons in 249 racks, a release from one holder took 1.75 times the floor ([the third table](where-the-time-goes.md)). `scenarios/thin-racks.toml` shows the same on one host:
24 racks whose links carry 4 MiB/s and queue 10 ms, with ports that have no limit. The first run took 1.68.

**The guess had been packet loss, and it was mostly wrong.** A trace of every piece that crossed a rack's link showed that all racks waited for one supply, the holder's rack.
Its link could carry 16 new pieces a second, and carried 5 to 11. The simulation agrees once its ports are as fast: [it gives 1.7 with no loss at all](links-that-drop.md).

- **The exporter was given up after four seconds.** Its progress was judged for each file, but files leave one after another. So every file but the first "failed" before its turn, and all six machines sent it, with repeats.
- **It came late.** It needed two whole copies, and a report. With 3,000 members, reports are three seconds apart.
- **It repeated pieces at the end of each file**, since an invited request was not checked against what had left.
- **Six gateways in every other rack** ran some twenty transfers through one thin link, and needed a bid for five pieces in six.
- **A rack gained gateways without need.** A member counted as stalled on a file whose turn had not come.

## What each step gained

Real daemons on one host, 144 in 24 racks, floor 23.7 s, **one run each** beside other load. Plans are off.

| Step | Median, s | Over the floor | Copies into a rack |
|---|---|---|---|
| The mesh as it was | 39.8 | 1.68 | 1.22 |
| One gateway for each rack, alone | 39.5 | 1.67 | 1.20 |
| One exporter for the release, named as soon as a gateway outruns the link | 31.6 | 1.33 | 1.15 |
| And one gateway, which the false stalls soon made four | 29.9 | 1.26 | 1.11 |
| And no false stalls, and no repeats at a file's end | 27.8 | 1.17 | 1.06 |
| The same with six gateways, and no moves of late transfers | 30.8 | 1.30 | 1.08 |
| **Six gateways, of which five stand by once the first has shown that it can do alone** | 28.2 to 28.6 | 1.19 to 1.21 | 1.07 to 1.12 |

## Why the others stand by

One gateway is best only where a port is several times as fast as the rack's link. Otherwise that machine must send two copies, one out and one to its mates. Nobody knows the rates beforehand.

- *Start with one, and add more.* That changes every cold release and every fault, and a frozen gateway would cost a report's interval. Not built.
- *Dismiss five.* A takeover would need the coordinator and new connections. Not built.
- *Let five stand by.* They keep their links, so a takeover is a local decision within a second. Nothing is needed for the way out: idle gateways ask for nothing, so if owners meet owners, only owners send.

Standing by costs about half a second against the fixed single gateway, since a release begins with six.

## Forty borrowed machines

480 daemons, 384 MiB, 128 Mbit/s for each rack, floor 25.2 s, one run each. These links queue about 50 ms and have packets of 60,000 bytes, so a connection has two to four packets in flight.

| Build | Median, s | Worst, s |
|---|---|---|
| b7b3db12 | 38.3 | 38.7 |
| Owners, with 4 uploads at once on a rack's link | 35.9 | 41.0 |
| With 9 | 31.7 | 37.4 |
| With 9, and no moves of late transfers between racks | 33.1 | 37.5 |
| With 16 | 30.5 | 35.3 |

**I had expected fewer uploads to lose fewer packets, and so to win.** They lost: a slot idles for two round trips of 80 ms between pieces. An owner now has as many slots as a machine has for its port. A tenth of the bytes were lost with 9 and with 16.

The tail of 5 s had two causes, both new:

- An owner stepped back when its rack was a sixteenth behind the others, in case its own port was at fault. Six gateways then overran the link of just the racks that were late. An owner now proves its port by timing its mates, and steps back only if its download slumps.
- A gateway that began to stand by kept its bids, so the owner left those pieces to it for three seconds.

## Faults, and what it costs

Simulated, 18 racks of four, floor 11.8 s, one seed, the longest wait in seconds. Changes of schedule move these by up to a second (`TestAThinLinkStaysFullWhateverHappensToItsOwner`):

| | Before | Now |
|---|---|---|
| Healthy | 18.3 | 15.1 |
| The whole first rack holds the release | 18.2 | 15.4 |
| An owner is killed; paused | 18.5; 17.3 | 15.0; 16.0 |
| An owner's uplink falls to an eighth of the link | 18.0 | 15.1 |
| An owner's port does | 17.0 | 15.7; up to 19.7 on other schedules |
| The exporter is killed; paused; its uplink falls | 17.5; 17.6; 18.0 | 14.3; 14.3; 14.4 |

A rack whose owner's port falls can lose four seconds, and a full link never makes them up. I had first allowed that case three, and gave it five before the test had ever passed.

These versions failed:

- **An appointment that lasted to the end** took `racks-holder-thin` from 1.12 to 1.51. One slow rack let the holder's rack run ahead, and the exporter's port then held up the fast racks. The appointment now ends when its evidence does.
- **Owners that looked for twice the neighbours from the start** let up to 1.29 copies into a rack with six throttled machines, where 1.25 are allowed. They now do so only once they are in charge.
- **An exporter wherever a rack has two whole copies.** Where ports are the limit, one machine does less than several: 35 s against 28 with a busy holder, and 70 s against 40 with askers that hardly upload. The askers must now show that their ports have room, or a holder that its link is clogged.
- **Sending each piece exactly once.** Pieces whose uploads had been broken off counted as sent, and in 250 simulated racks the last of them left seven seconds late. An exporter that has sent all now begins again with what no neighbour has: 32.0 s became 30.1.
- **Letting the other machines finish their uploads** once an exporter is named. Forty transfers crawled for two seconds, and the exporter was judged to have failed. With a coordinator lost as well, six seeds took 18.7 to 23.1 s, against 15.8 to 19.3 when they break off, and 17.1 to 21.4 before all this.
- **A holder's trial lost its mates' slot** to slow uploads between two pieces, and so took a thin link for a fast one for five seconds. The slot is now kept.
- **Serving a mate that has waited long before other racks** gained nothing. The mates had been waiting for the coordinator, behind their rack's full link.
- **A new coordinator named second owners**, since machines that are no gateways often reported first. On 100 borrowed machines a fault then cost 5.3 s, and 1.17 copies entered each rack. Now the lower address stays in charge, and no such appointment is made for three seconds.
  The test of that, `TestATakeoverGivesNoRackASecondOwner`, began with guessed limits that it never met (1.1 copies, 2 s). It has the project's (1.2 copies, 4 s), and the old behaviour gives 1.42 copies.
- **An owner with a failed uplink took charge again**, and brought in pieces that it could not pass on. It now leaves imports to its mates for a minute.

## Pacing was not built

Steady racks receive 14.7 MB/s of 16 on the borrowed machines. Plain TCP had reached 92% of its cap there, which is the same. [The fourth table](where-the-time-goes.md#the-fourth-table-b7b3db12-and-d780c6ca-in-turn) says where the rest goes.
