# Five terabytes in parts

2027-01-10

`kettle-lab sim table --large parts` has 1,000 shards of 5 GB, and 3,000 machines of 100 Gbit/s that take one each. Every node's decisions cost the processor time that they take, so the coordinator has one core.
Each row takes 13 to 20 minutes and up to 6 GB, and ran once. Both failed at first, for reasons that no smaller row had.

## From an origin of 400 Gbit/s

The floor is 100 s. The link ran at 40% of its rate, which would have taken about 250 s. Every choice of files is a release of its own, so the coordinator had a thousand.

| What a print of each round showed | Change |
|---|---|
| Each new release got a lease at once, up to twice the slots. The link was full during every trial of more slots, so the search stopped at 47 of the 100 needed. | New releases may add eight leases. That is the same as before on a link of eight slots. |
| Leases shorten as their release runs out, and were down to 60 ms: 1,500 a second, and the coordinator's core was full. | No lease is shortened below a quarter of a second for its own release's sake. |
| 620 fetchers counted as slow, and were looked up for every file in every round. Their pieces had spread, but the two other askers report only every 3 s. | The patience allows for the report interval where few ask. |

I made the three together, so their separate gains are not known. The worst wait is now **102.8 s**, for 1.000 copies. Two seconds after the first request, the coordinator's own state was 13 MB.

## From 125 machines that each hold a part

The floor is 3.2 s. The median took 3.8 s, but a third waited for 8 s or more, and the last for 14.7 s. With only four parts asked for, the worst was 4.6 s, so the swarm was not the cause.

The simulation gives each part a name. Every new answer sends a `Correction` to every member, so 125 names made 390,000 messages. In a copy with small shards the coordinator fell so far behind that it was replaced.
The same would happen to a real site whose machines ask for many different models at once.

| The copy with small shards | Worst wait |
|---|---|
| Before | 6.6 s |
| No corrections at all, as an experiment | 3.6 s |
| **At most 10,000 a second, and the askers' at once** | 3.6 s |

One correction for each leader would spare the coordinator, but each leader would still send 700 for each name. It was not built.
A correction that is still waiting is lost with its coordinator, as one in flight always was. The next lookup of that name repeats it.

At full size the worst wait is now **8.2 s, and the median 4.0 s, so the target of 5.4 s is still missed.** Other changes to the swarm came between the two runs.
My guess for the tail is that a member that needs other neighbours says so only in its next report, 3 s later. I have not shown that.
