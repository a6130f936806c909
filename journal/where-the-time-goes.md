# Where the time goes

## The question, before any machine was borrowed

The target has 3,000 machines that pull at once, on links of gigabits. One host of 32 cores moves about 6 GB/s in all, which is 2 MB/s for each of 3,000 daemons.
The simulation has no kernel, no scheduler and no real TCP. So neither can say:

1. Does a warm broadcast hold at gigabits for each machine, for a long release and for a short one?
2. When 3,000 real daemons in racks ask at once, do they compute, send or wait, and who is last?
3. What does a silent fault at the peak cost there?

The smallest cluster that can answer has 250 machines of four cores. With one daemon each, it answers the first question.
With twelve each, a machine stands for a rack and its capped link for the rack's uplink, which gives 2,988 daemons for the other two.

## How it was measured

`kettle-lab timeline` ran on 249 virtual machines of four AMD EPYC cores and 16 GiB, with a 250th as the hub. The round trip was 3 ms, and stores were on tmpfs.
Every delivered file was hashed with `openssl` and compared with the hub's SHA-256. None was wrong. Each case ran once.

**This is the full count of machines, but not their full speed or size.** The target's machines have 100 Gbit/s and releases of 140 GB and more. These have tunnels
that run on their own four cores, and fresh memory that costs 1.3 to 3.7 CPU seconds a GiB. In a rehearsal on five machines, twelve daemons filled the cores at 400 Mbit/s
and used 76% of them at 200. So the racks' uplinks were capped at 128 Mbit/s, and the release kept its 1,536 pieces at 384 MiB. Links inside a rack were loopback, with no cap.
The machines differ: the same work took from 61 to 207 CPU seconds.

**The limit** is the release's size over the capped link, which every machine or rack must receive once: 3.2 s, 34.4 s and 25.2 s below. It ignores packet headers.
Plain TCP shows how far the machines themselves fall short of the 1 Gbit/s cap. With each machine sending to four others, the median received 115 MB/s of 125, the slowest tenth under 87, and the slowest 52.

## The first table: 53a59376

Times are seconds from the common start, at **50% / 90% / the last** of the pulls. ">" means that the pull's `--timeout` ended it first, since the runs were given too little time.

| | 248 machines, 384 MiB, one holder | 248 machines, 4 GiB, one holder | 2,987 in 249 racks, one holder | 2,983 in 249 racks, from the hub | 2,915 in racks, one holder, a fault |
|---|---|---|---|---|---|
| Link | 1 Gbit/s | 1 Gbit/s | 128 Mbit/s a rack | The same, and the hub's | The same |
| Limit | 3.2 | 34.4 | 25.2 | 25.2 | 25.2 |
| **Worst wait, over the limit** | 7.2, **2.24** | >58, **>1.69** | >53, **>2.11** | >48, **>1.91** | 58.2, **2.31** |
| Files listed | 0.13 / 0.15 / 0.16 | 0.13 / 0.14 / 0.16 | 0.95 / 1.12 / 1.70 | 0.64 / 0.80 / 1.28 | 0.60 / 0.80 / 1.70 |
| First piece reported | 1.0 / 1.0 / 1.0 | 1.0 / 1.0 / 1.0 | 1.8 / 2.3 / 3.5 | 2.0 / 2.3 / 2.6 | 1.5 / 2.0 / 2.6 |
| Half of the bytes | 3.0 / 3.5 / 5.0 | 20.0 / 24.5 / 42.5 | 20.8 / 21.0 / 31.8 | 18.3 / 22.5 / 33.2 | 23.8 / 24.0 / 27.3 |
| Verified and placed | 4.4 / 5.0 / 7.2 | 38.4 / 45.3 / >58 | 47.4 / 47.7 / >53 | 33.3 / 39.3 / >48 | 55.6 / 55.9 / 58.2 |
| The slowest 1% from | 7.0 | >58 | 49.3 | >48 | 56.2 |
| The long tail | 2.2 | >12.7 | >5.4 | >8.7 | 2.3 |
| Pulls that ran out of time | 0 | 4 | 12 | 48 | 0 |
| *Until 90% had finished:* link receiving | 71% | 86% | 61% | 76% | 54% |
| computing, with the link idle | 1% | 2% | 2% | 4% | 2% |
| on disk | 0% | 0% | 0% | 0% | 0% |
| waiting for the listing | 5% | 1% | 2% | 2% | 1% |
| waiting for a first piece | 7% | 1% | 1% | 3% | 1% |
| waiting for more pieces | 16% | 11% | **34%** | 16% | **41%** |
| Meanwhile: uplink in use; cores in use | 69%; 62% | 83%; 66% | 63%; 55% | 77%; 60% | 56%; 52% |
| Cores in use on the last five | 75 to 87% | 87 to 89% | 94% | 92 to 93% | 93% |
| Copies into a machine or rack: median, most | 1.01, 1.02 | 1.00, 1.01 | 1.15, 1.37 | 1.04, 1.14 | 1.20, 1.31 |
| Copies from the hub | | | | 1.07 | 0 |

The fault froze six racks at 12 s, the coordinator's among them, for the rest of the run. Their 72 pulls are left out. Four pulls from the hub missed the common start, and are left out too.

## What it says

**The last were slower machines, in every case.** Their cores were 85 to 94% busy, against 52 to 66% for all. The five last of the 4 GiB run had received only 63 to 101 MB/s by plain TCP.
So the tails here belong mostly to the hardware, and the medians are the figures to improve.

**Without racks the mesh holds at a gigabit.** The median took 1.12 times the limit, and 1.03 times what its plain TCP would. Uplinks were full from the second second on.
The short release lost about half a second at the start, and then ran at 82 to 87% of the link.

**The hard case is one holder and many racks: the whole site waits, together.** Half and nine tenths finished within 0.3 s of each other, at 1.88 times the limit, so one supply held them all up.
From the hub, with the same racks and the same rate, the median took only 1.32. Two things stand out in the counters:

- The holder's rack had the whole release after 19 s, and offered its uplink 19 to 26 MB/s against a cap of 16. The excess can only be packets that were dropped and sent again.
  The other racks offered 15 MB/s and received 12, so about a fifth of all packets were lost. Twelve machines each drive the rack's uplink as if it were their own port.
- The site's rate *fell* once the holder's rack was complete, from 12 MB/s to 7 or 8, with cores and uplinks half idle. My guess is that twelve holders behind one uplink then send
  the same pieces more than once, so that new pieces leave the rack at half of its rate. The counters stop when a pull ends, so they do not prove that.

Both are matters of coordination, and not of work for each machine: a rack's uplink needs one owner of its shares, and a scarce uplink must send each piece once.

**The fault cost 8 s**, against a target of 4, although that run was slower before the fault too. One rack's log shows the next coordinator from 2.4 s after the freeze.

**The listing takes 0.6 to 1 s with 3,000 askers**, against 0.13 s with 248, and the first piece comes a second later. That is the whole allowance of two seconds.

**A wrong guess.** I expected the coordinator, or the processors, to be the limit with 3,000 daemons. The 2,988 formed their site in 3.5 s, and cores were the reason for an idle link only 2 to 4% of the time.

## The second question, before the second run

Planned trees, drafts, quick deltas and streams have been measured only in the simulation, and on a few dozen processes. Real machines differ by a factor of two, which no simulated
row has, and a tree goes at the pace of its slowest member. Do the trees cure the case of one holder and many racks there, or lose to the mesh? And do a step and a stream
hold at 248 machines? The same cluster runs the old and the new build in turn, since its machines will be others than the first one's.
