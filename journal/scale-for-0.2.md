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

Commit eae645d3, with 10,019 daemons on 32 machines of 8 cores, on tmpfs, with no namespace and no named racks. Each figure is one run. The release is 8 MiB at 256 KiB/s, so the floor is 32 s. The network's tunnels use the
same cores, and some machines lost up to 31% of their time to their hosts. In each run, all 10,016 pulls that were not killed ended with the same bytes.

| Work | Result | Target |
|---|---|---|
| Cold start, all asking at boot | One site in 12 s. The origin began only then, so the worst wait was 46.2 s, for 1.000 copies. 342 members joined more than once, and 22 were absent at one later look. | 60 s: met. Nobody dropped, and served as they join: **missed** |
| A release | Median 32.6 s, worst 34.3 s, 1.000 copies. The coordinator took 0.31 cores and 148 MiB. | 36.6 s: met |
| The coordinator is cut off in mid-release | The seeds had a successor after 1.8 s. The origin idled for 0.3 s. Worst wait 34.0 s, 1.004 copies. | 5 s: met |
| 3,008 ask for 2 TB in 200 shards, for 22 s | First byte in 0.2 s; 0.22 cores, 54 MiB | 2 s, one core, 512 MiB: met |
| Four fifths and the coordinator are killed, and replaced | Origin idle 23.2 s, worst wait 59.0 s, 1.121 copies. The coordinator reached 1.08 cores. | **Missed** |

The release took 38.3 s before. Those were other machines, so the gain need not be the code's. A lease lasts 8 s here, and the running ones covered most of the takeover; an earlier cut cost 3 s.

In the cold start one seed coordinated by itself for 0.6 s, which explains some of the second joins. I did not find what caused the rest; an earlier run had 17.

The mass loss idled the origin for 13.2 s in one earlier run. Here a few members were still joining 15 s after it. If they were survivors, each began the group's wait again, as [before](losing-most-of-ten-thousand.md). I did not confirm that, or rule out a regression.

The runs took 26 core-hours. The cluster then stood idle for 19 minutes before I gave it back, which wasted 82 more.
