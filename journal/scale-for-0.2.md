# Scale, as measured for 0.2.0

2027-01-08

## Whole releases in the simulation

2 TB to 10,000 machines is 1.2 billion transfers of a piece, or about three days on the simulation's one core. **It has not been run.** These two runs each have one of its dimensions whole, and about a hundredth of its work.
Both are of 9d35e39, on one seed, with no faults and no charge for processors. Shards are 10 GB, the origin link 10 Gbit/s and ports 25, in racks of 40 at 10:1.

| | Floor | Median wait | Worst wait | Origin copies | Most copies into a rack | Took |
|---|---|---|---|---|---|---|
| 2 TB to 80 machines | 1,600 s | 1,600.8 s | 1,600.8 s | 1.000 | 1.18 | 60 min |
| 20 GB to 10,000 | 16 s | 17.1 s | 17.8 s | 1.000 | 1.02 | 39 min |

A run of 2 TB to 200 was stopped after eight minutes, since it would have needed two and a half hours.

## Ten thousand real daemons

**The question for a cluster:** every run of 10,000 was on an earlier build, and membership, leases and uploads have changed since. Does the code to be released still form one site, take a release, outlive a silent coordinator,
start 2 TB for 3,000 askers, and recover from the loss of most machines? One machine runs only 1,200 daemons, and 16 machines were short of cores, so this takes 32.
