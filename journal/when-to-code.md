# When to code a frame

2027-01-10. It replaces the rule in [Coding pieces](coded-pieces.md#when-to-send-raw).

## The problem

A trainer's steps land every seven seconds beside three sites of 24 machines, whose ports carry 7 MB/s. A step is 100 MB, and its delta 8%.
The median machine received 31 to 65% of the raw bytes, was late for the next step, and never caught up: 21 of 168 pulls had not ended after 90 s.

A sender coded only while its own writes waited. But a receiver asks each of a dozen senders for one piece, and that fits in the sender's socket.
No write waits, though the receiver's port is full.

## Options

| Rule | Result |
|---|---|
| Always code what shrinks by over half | Cures the collapse, but spends 1.3 CPU s/GiB on links where sending costs about as much. Measured earlier; not kept. |
| Use `Request.Usual`, the rate of one supplier | Not built. It falls when a processor is the limit, and coding would then lower it further. |
| The highest rate that the receiver has seen | Not built. A slow origin would make every port look slow. |
| The kernel's busy time for a connection | Not built. For small frames it measures round trips and delayed acknowledgements. |
| **A quick delta always, and entropy coding by the receiver's word** | Every frame of the seven steps was a delta, and they ended in 5.3 to 6.4 s on a floor of 5. |

The last rests on [a delta that costs no more than sending](deltas-at-memory-speed.md). A wrong guess about the link then costs a factor of 2.4 in bytes, and not of 100.

**The receiver's word.** A frame is written in one call, so the time from its header to its last byte belongs to the network, whichever link is the narrow one.
A receiver sums that time over its links. If it fills three samples of 100 ms in a row, the port is full at the highest rate among them.
Faster samples raise that rate, and the verdict ends after a minute, since deltas leave the port idle and would never correct it.
The threshold for entropy coding is a constant, 200 MB/s. The break-even points of the three kinds of block, by their speeds on one core, are 60 to 200 MB/s.

**Raw frames** remain for one case: a base on a disk that is slower than the link. Each end times its coding, and the receiver reports its own time too.
The link counts as no faster than the receiver has been seen to take, so a machine that has only ever had deltas goes on getting them, even from a slow disk.
That rule has a test of its arithmetic, and was not run against a slow disk.

**Inside a site, frames with no base are now always raw.** Every node with a stored file now sends `Coding`, because new shard sizes hide a base from a guess by size.
Compression would then have come to every release on links of 1 Gbit/s, at a core for each 500 MB/s on every machine, to save a third. Before, it happened only by accident.

## What went wrong

- **One pause looked like a full port.** On a virtual machine that lost a tenth of its time to its host, loopback was judged slower than 200 MB/s. Hence three samples.
- **So did a busy machine.** With 30 links, reads that take 3% of each link's time add up to a whole sample. Steps on loopback crossed at 1.1%, which is the thorough size. The waits must now also exceed the time spent decoding, and a sender's waits the time spent coding. They then crossed at 2.9 to 3.1%.
- **A file with no base closed the gate for the next.** I allowed 0.5 ns a byte for a search that saves nothing. On a loaded machine it took that long, and links then tried only one frame in 33.
  Steps of 32 MB that followed an unrelated file crossed at 13 to 50%. With 2.5 ns they cross at the size of their deltas.
- **The same again, under the race detector**, where a search takes 3 ns a byte. A step over a link of 1 MiB/s crossed at 10% in one run of four. I first blamed the sender for taking an unknown link
  for a fast one. That was a fault too: on loopback up to 80% of a step went raw, and 1 to 2% cross now that raw frames need proof of the link's speed. But the cure was to let a search take a tenth of the link's time.

## What stands in the way

The first of the seven steps is the slowest: 6.4 s on 14 cores of its own, and 7.5 or more on a crowded machine. The cause is not coding. In the release before it, every port was the limit, so most fetchers were late and
were deprioritised for a minute. The origin's log shows two machines taking all leases for 3.6 s, at the 14 MB/s of their two ports, where the origin has 20.
