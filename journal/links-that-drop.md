# Links that drop, in the simulation

## The problem

On 249 real machines, each a rack of twelve daemons, the median wait was 1.75 times the floor, and a fifth of all packets were lost. The simulation's row of that shape gave 1.06.
[The guess](where-the-time-goes.md) was that the difference lay in the loss, since simulated links queued without bound.

## The model

A rack's link may have a `Queue`. A connection over such a link sends its congestion window as one flight. Each packet uses the links of its path in turn, up to the first that has no room.
If part of a flight arrives, the window shrinks to seven tenths. If none does, the connection and its messages wait 200 ms, then 400, and go on with one packet.
A message that meets a full queue waits 200 ms. Scenarios without a `Queue` draw the same schedules as before.

A flight leaves at once, where real acknowledgements pace the packets. So the model drops more than real links do. I chose it over a clock for each packet because an upload
keeps its one event in flight, and nothing else in the simulation had to change. A flight's round trip overlaps its sending, or one connection alone could not fill a link,
and every design that paces a link would have been charged for that.

## What it showed: the guess was mostly wrong

All figures are b7b3db12's logic, with one holder, as the median wait over the floor, for two seeds. There were 24 racks of six, with links of 4 MiB/s, and 96 MiB.

| Ports | No loss | A queue of 50 ms | A queue of 20 ms |
|---|---|---|---|
| 40 MiB/s | 1.06, 1.07 | 1.27, 1.08 | 1.12, 1.12 |
| 400 MiB/s | **1.85, 1.67** | 1.57, 1.29 | 1.60, 1.48 |

With 30 racks of twelve, ports of 50 MiB/s, links of 8 MB/s and packets of 60,000 bytes, no loss gave 1.05, and a queue of 40 ms gave 1.11 and 1.24.

So loss alone cost 0.05 to 0.2. Every run above 1.3 but one had lost its plan, and what the mesh then does is slow with or without loss. Fast ports end the plan by themselves.

## The rows

| Row, three seeds | Median | Worst | Dropped | Real daemons |
|---|---|---|---|---|
| `lossy-tunnels` | 1.68, 1.81, 1.73 | 1.93, 1.98, 2.41 | 51 to 53% | 1.75, and 2.26 at worst, with about 20% dropped, on 249 machines |
| `lossy-racks` | 1.25, 1.45, 1.45 | 1.65, 1.57, 2.15 | 9 to 38% | 1.68, by `scenarios/thin-racks.toml` |

`lossy-tunnels` is the real case with an eighth of the racks and a quarter of the bytes and of the links' rate. One daemon beside the holder has a slow port, because the real
plan ended for such a daemon. Its rates and its queue were my first guess, and were not fitted. The machines' real queue is not known.
The simulation judges a machine in the holder's rack by its own, much lower floor, so the worst may be one of those.
