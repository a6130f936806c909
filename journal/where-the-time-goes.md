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

## The second table: 53a59376 and cd36e426 in turn

The method is the same, on 250 other machines. The new build has planned trees, drafts, quick deltas and streams, but not yet the holders' shares. Each case ran once, and no byte was wrong.

| 50% / 90% / the last | 248 machines, 384 MiB: old | New | New, as streams into memory | 2,987 in racks, one holder: old | New | New, with the fault |
|---|---|---|---|---|---|---|
| Limit | 3.2 | 3.2 | 3.2 | 25.2 | 25.2 | 25.2 |
| **Worst wait, over the limit** | 9.5, **2.96** | 7.2, **2.23** | 9.6, **2.98** | 55.1, **2.19** | 57.6, **2.29** | 52.3, **2.08** |
| Files listed | 0.08 / 0.10 / 0.14 | 0.14 / 0.15 / 0.24 | | 0.4 / 0.7 / 1.1 | 1.1 / 1.3 / 1.4 | 0.8 / 0.9 / 1.7 |
| First piece reported | 1.0 / 1.0 / 1.1 | 1.0 / 1.0 / 1.0 | | 1.3 / 1.8 / 2.8 | 2.3 / 2.5 / 3.8 | 2.0 / 2.3 / 3.0 |
| Half of the bytes | 3.0 / 3.0 / 5.0 | 3.0 / 3.0 / 5.0 | | 23.0 / 23.3 / 23.8 | 25.3 / 25.5 / 26.4 | 19.5 / 19.8 / 26.5 |
| Verified | 4.2 / 4.6 / 9.5 | 4.3 / 4.6 / 7.2 | 4.8 / 5.9 / 9.6 | 53.0 / 53.3 / 55.1 | 55.4 / 55.8 / 57.6 | 49.4 / 49.7 / 52.3 |
| *Until 90% had finished:* link receiving | 75% | 74% | | 55% | 54% | 60% |
| computing, with the link idle | 0% | 0% | | 2% | 3% | 3% |
| waiting for the listing or a first piece | 10% | 9% | | 2% | 3% | 3% |
| waiting for more pieces | 15% | 16% | | **41%** | **41%** | **34%** |
| Cores in use: all; the last five | 60%; 71 to 87% | 58%; 84 to 89% | | 50%; 92% | 52%; 93% | 57%; 93% |

No time went to the disk. The run with the fault has 2,903 pulls: the frozen racks, and one that missed the common start, are left out.

**The trees gained nothing here.** The medians are the same without racks, and the site of racks shows the mesh's signature unchanged: the holder's rack is complete after 8 to 11 s,
overdrives its uplink, and all others then crawl at 8 MB/s of 16. The simulation had given 1.06 for this shape. The build did not log why a plan ends, so I infer that it ended in the first seconds.
Among 3,000 real machines some member always lags. So what a plan falls back on decides the result at this size. The difference in the last machine, 9.5 s against 7.2, is one slow machine's and no gain.

**Streams hold.** 248 machines with no use of a disk each received 1.01 copies, and sent 1.07 (1.27 at most). They kept the whole release in fresh memory, which these machines make slowly.

**Steps gained most.** One machine published 512 MiB of BF16, and then three steps with 2% changed, 7 s apart. The other 248 ran `kettle watch`, at 1 Gbit/s. Times run from the start of `publish` to a worker's line.

| 50% / 90% / the last | Old | New |
|---|---|---|
| The first release; its limit is 4.3 s on the link | 11.8 / 11.9 / 14.5 | **6.0 / 6.1 / 10.5** |
| Step 1 | 3.7 / 3.8 / 6.2 | 1.9 / 1.9 / 3.7 |
| Step 2 | 4.3 / 4.8 / 7.2 | 2.1 / 2.1 / 4.4 |
| Step 3 | 5.5 / 6.2 / over 7, for 11 workers | 2.4 / 2.5 / 3.6 |
| `publish` itself, steps 1 to 3 | 1.9, 2.5, 3.5 | 1.7, 1.9, 2.2 |
| A step's bytes at the median worker | 7.1 to 9.5% | 1.7% |

The median worker now has its step 0.2 s after `publish` exits, against 1.8 to 2.0 s, so the trainer's own machine is the limit: writing 512 MiB to fresh memory took it 1.4 s with `dd`.
In the rehearsal on six machines, the worker that was also the second keeper came a second after the rest, because a hold may share no inode with a kept copy, and so it copied the step.

**Runs that were spoilt.** My schedule ran late once, so the new build's first short run and first steps are not counted, and its run of 4 GiB was lost. The cause is a finding of its own.
One machine that pulled alone from the hub, through a cap of 1 Gbit/s that drops packets, got about 15 MB/s, and dozens of its leases failed with "the origin has stopped sending".
A later pull of 384 MiB in the same way took 8 s. The old build was not tried under that cap.

## The third question, before the third run

The mesh now lets one holder export for its rack, the holders have shares, and the coordinator logs why a plan ends. The simulation was wrong about this shape once already.
Does the site of 249 racks gain on real machines, and what ends its plan?

## The third table: 2dc43343

The same method, on 250 other machines again. Each case ran once, and no byte was wrong. The old build was not run on these machines, so the comparison with the tables above is between different hardware.

| 50% / 90% / the last | 2,987 in racks, one holder | 2,915, with the fault |
|---|---|---|
| Limit | 25.2 | 25.2 |
| **Worst wait, over the limit** | 57.0, **2.26** | 45.1, **1.79** |
| Files listed | 0.4 / 0.5 / 1.3 | 0.8 / 0.9 / 1.2 |
| First piece reported | 1.5 / 1.8 / 4.1 | 1.8 / 2.0 / 2.3 |
| Half of the bytes | 21.5 / 21.8 / 34.6 | 22.0 / 22.3 / 24.0 |
| Verified | 44.0 / 44.4 / 57.0 | 44.5 / 44.8 / 45.1 |
| *Until 90% had finished:* link receiving | 65% | 65% |
| computing, with the link idle | 2% | 1% |
| waiting for more pieces | **31%** | **31%** |
| Cores in use | 52% | 44% |

The last 12.6 s of the first run belong to one machine, whose cores were 94% busy. In that run the median daemon received 1.14 copies.

**The plan ended after 1.2 to 1.3 s, both times**, and the log gives the cause: "a machine in the holder's rack lagged". So the trees have still not carried a release on real machines at this size,
and these figures are the mesh's, with exporters.

**The median fell to 1.75 times the limit**, from 1.88, 2.10 and 2.20 in the earlier runs. That is in the right direction, but one run on other machines does not prove that the exporters did it.
The holder's rack still offers 19 to 27 MB/s to an uplink of 16, and racks lose about a fifth of their packets. The links here drop what exceeds their rate, and the simulation's links share it
without loss. That difference is my guess for why the simulation gives 1.06. The next step is local: one rack behind a link that drops, in namespaces, with a plan that outlives one slow machine.

## The fourth question, before the fourth run

On one host, 24 racks behind links that drop now take 1.17 times the floor, where they took 1.5 to 1.7 ([an owner for a thin link](an-owner-for-a-thin-link.md)). That host can only give each rack 4 MiB/s, a quarter of the real rate,
and I have had to guess how the borrowed machines' links queue and drop. A rack's owner also judges by the rates inside its rack, which there depend on four busy cores. Do the owners take charge on those machines, and
how many uploads fill such a link? Forty machines can answer that: enough racks for a mesh, at a sixth of the price. The full size follows only for the finished build.

## The fifth question, before the fifth run

Forty machines could not show what only the full size has: reports that are three seconds apart, a mesh of 249 owners, group leaders, and the slowest of 250 machines. Do the owners hold there, with and without frozen racks, and who is last?
A build that logs each piece which crosses a rack's link runs first. The finished build and b7b3db12 then run in turn on one set of machines.

Two requests, for 250 and 160 machines, found none free. On 100, with an earlier build and one run each, the median and the worst were 35.1 and 39.2 s for b7b3db12, and 30.1 and 33.6 s with owners. Three frozen racks made that 35.4 and 36.8, for [a cause that was then mended](an-owner-for-a-thin-link.md).

## The fourth table: b7b3db12 and d780c6ca in turn

3,000 daemons on 250 machines, by the same method, with a limit of 25.2 s. The runs are in their order. No byte was wrong. The records of four machines, among them the holder's and the coordinators', were too large to fetch, so their pulls are left out.

| 50% / 90% / the last | New | Old | New, six racks frozen | New | Old | New | Old |
|---|---|---|---|---|---|---|---|
| **Median; worst, over the limit** | **1.38; 1.56** | 1.37; 1.86 | **1.39; 1.63** | **1.24; 1.85** | 1.47; 1.65 | **1.26; 1.51** | 1.47; 1.73 |
| Files listed | 0.6 / 0.7 / 0.9 | 0.8 / 0.9 / 1.1 | 0.8 / 0.8 / 0.9 | 0.7 / 0.7 / 0.9 | 0.7 / 0.8 / 1.1 | 0.9 / 0.9 / 1.1 | 1.0 / 1.2 / 1.5 |
| A rack's link is half full | 1.4 / 1.6 / 2.0 | 1.5 / 1.7 / 2.4 | 1.6 / 1.8 / 2.0 | 1.4 / 1.6 / 1.9 | 1.2 / 1.4 / 2.0 | 1.7 / 1.9 / 2.3 | 1.7 / 2.3 / 2.4 |
| Half of the bytes | 20.5 / 20.5 / 23.0 | 18.5 / 19.5 / 24.0 | 20.0 / 20.0 / 21.8 | 17.0 / 17.5 / 24.1 | 18.5 / 20.0 / 24.0 | 17.3 / 18.3 / 22.0 | 18.5 / 19.8 / 24.5 |
| Verified | 34.8 / 35.9 / 39.1 | 34.4 / 35.1 / 46.9 | 35.0 / 35.9 / 41.1 | 31.3 / 32.5 / 46.5 | 36.9 / 37.2 / 41.4 | 31.7 / 33.2 / 38.1 | 36.9 / 37.2 / 43.6 |
| *Until 90% had finished:* link receiving | 75% | 77% | 75% | 82% | 73% | 81% | 72% |
| computing, with the link idle | 3% | 2% | 2% | 2% | 2% | 2% | 2% |
| waiting for the listing or a first piece | 4% | 3% | 3% | 4% | 3% | 5% | 4% |
| waiting for more pieces | 19% | 17% | 20% | 12% | 23% | 12% | 21% |
| Cores in use: all; the last five | 57%; 86% | 58%; 85% | 51%; 65% | 52%; 91% | 51%; 92% | 52%; 91% | 55%; 87% |
| Copies into a rack: median, most | 1.04, 1.18 | 1.06, 1.12 | 1.04, 1.17 | 1.03, 1.29 | 1.07, 1.10 | 1.03, 1.17 | 1.07, 1.13 |
| Bytes lost | 9% | 15% | 9% | 10% | 16% | 10% | 16% |

**The targets of 1.2 and 1.5, with a tenth of the time spent waiting, are missed.** Two runs of three gained 5 s at the median, and the first gained nothing. The old build is also far better on these machines than the 1.75 of the third table.
The frozen racks cost 3.3 to 3.7 s against the two good runs, and nothing against the other.

What stands in the way:

- **Slow machines set the worst.** In every healthy run the last pulls are of one machine whose cores were 85 to 92% busy, and two machines were last in six of the seven runs. Only less work for each byte would help, which is the data path's matter.
- **The start costs 1.5 s**: 0.7 s for the listing, and as much again until links fill from one holder. That is 0.06 of the limit.
- **TCP gets about 92% of these links**, which is 0.09.
- **The mesh is 100 pieces deep** by the end, on 100 machines, which is 0.07. Fewer uploads at once would make it shallower, but leave the links idle.
- **In the first run all racks received 11.5 MB/s for 17 s, and 14 afterwards.** On 100 machines such a phase ended when the holder's rack was complete, and its cores fell from 95% to 14%. So the exporter probably lacks processor time while its eleven mates race on the same four cores.
  The holder's record of this run was not fetched. Real racks share no cores, so I did not slow the mates for it.
