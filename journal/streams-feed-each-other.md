# Streams feed each other in rows

10 January 2027

**The problem.** A machine that streams stores nothing, so it is no part of the swarm. If 500 such machines read from three holders, the last waits 167 floors.

## The designs

Only the last was built. The others lost on argument, or on an earlier model with no latency.

| Design | For | Against |
|---|---|---|
| Put memory pieces in the swarm | One way to move pieces | Pieces would come and go, so every bitfield would need retractions, and every report a flag that the piece does not count as held. With random neighbours and a window of 2 GiB, starts within a tenth of a floor took 10.8 floors. |
| The holder refers each asker to an earlier one | Needs no seats, and fits any slices | With equal ports only the newest reader has upload to spare, so it builds a chain of 500. |
| A random tree for each piece, by hashing | No coordinator | Each machine has links to all others. With 32 fixed binary trees, the worst of 500 sends about 1.5 copies. |
| **Rows of 32, with relays that take turns** | Every machine sends one copy, on 64 links. No piece is announced. Late readers know who has each stripe. | The coordinator seats the machines. A reader needs about three pieces on their way for each machine of its row. |

A relay fetches on demand, so nobody has to know what anybody has. A wrong view costs a second copy of a piece, and never a wrong byte.

## What went wrong on the way

**24 machines behind ports of 4 MiB/s took over four floors.** A log of every request showed 848 refusals in 5,100. A relay refused if it had yet to open the file, or had itself asked a mate for the
piece under an older view. Each refusal sent 23 machines to the holder, where the relays' own pieces then queued behind them. Three changes went in together, and were not timed apart:

- a relay waits up to a second for a stream that is starting;
- it drops its own request to a mate, in place of refusing;
- a second relay stands behind the first.

That gave 1.31 floors for 64 MiB, with 1.02 copies received.

**A second connection halved the speed.** I then put the real windows, seats and relays on a simulated network (`simulation_test.go`). With 100 machines and pieces of 8 MiB:

| Window | A connection for each 8 MiB that a peer owes | At most 16 busy connections in all |
|---|---|---|
| 1 GiB (48 pieces ahead) | 2.35 | |
| 2 GiB (96) | 2.01 | **1.09** |
| 4 GiB (192) | 1.40 | |

I blamed the window, and meant to fetch a relay's own pieces further ahead. But two pieces from one relay were travelling side by side, so each hop took 64 piece times and not 32. Connections are for
cores, and a full row already has 32. The default window went from 1 to 2 GiB all the same, since two hops of 32 do not fit in 48.

## 500 machines

`STREAM_READERS=500 go test -v -run TestManyStreams ./internal/node/ranges`, one run each. Three holders, 17 GB in 2,048 pieces, windows of 2 GiB, and a floor of 11.5 s. Nothing is lost, and computing is free.

| | Median | 90% | Worst, over the floor | Seconds over | Copies from the holders |
|---|---|---|---|---|---|
| Together | 1.12 | 1.14 | **1.14** | 1.6 | 1.04 |
| Starts within 0.1 floors | 1.08 | 1.10 | 1.12 | 1.4 | 1.04 |
| Within 1 | 1.09 | 1.14 | 1.17 | 1.9 | 1.21 |
| Within 5 | 1.11 | 1.29 | **1.43** | 5.0 | 1.62 |
| Racks of 20 | 1.18 | 1.22 | 1.22 | 2.5 | 1.09 |
| A relay of the first row falls silent | 1.13 | 1.15 | 1.21 | 2.4 | 1.04 |
| A holder does | 1.22 | 1.22 | 1.24 | 2.8 | 1.05 |
| That relay's port falls to a hundredth | 1.15 | 1.16 | 1.55 | 6.3 | 1.04 |

The 14% of the first row is five hops of 32 piece times (8%), and each relay sending 34 copies of its stripe for 32 that it needs (6%). The first term shrinks with a larger model.
The staggered rows need a window of a sixteenth of the model, as here.

## What is still weak

- **A sick port** costs a few machines 6 s. It is passed over for 5 s, then 10, and each new trial holds up its askers. It should give up its seat.
- **A small crowd that starts far apart.** 100 machines within five floors took 1.86 at worst, and 4.7 copies. A row that is not full deals out its free seats' pieces anew at each join, and nobody has kept those.
- **Replicas of different experts.** 96 machines with eight sets took 2.9 floors, and received 1.27 of what they wanted. A relay fetches such a piece only for its second asker. Rows of machines that want the same pieces would cure it.
  Eight machines with one set each took 1.03, and received 1.00.
- A rack of n machines that feeds two rows sends (n + 1) / n copies, so racks with one or two readers are slow.
