# How long a lease is, how many run, and whose turn it is

2027-01-04

## The problem

The floor is the origin link kept full from the first moment to the last. A lease is one HTTP request, so it pays a
round trip, and whatever is out on lease is at risk when a fetcher fails. Nothing may depend on knowing the link.

## What stayed

A lease is about a second of one connection's measured rate, and shrinks as the work runs out. Eight run at once.
After sixteen have come back the table tries half as many again, and keeps them if the total rose by 15%.

There is no queue of leases at the fetchers to ride out a failover, though I had planned one. A killed coordinator
cost 1.2 s of a 20 s run without it, and queued leases are more to charge to the slack when their holder freezes.

## Convoys

With a hub 80 ms away at 50 MB/s a connection, the baseline took 1.074 times the floor. I guessed too few connections.
The hub's log said otherwise. Eight leases of one length, sharing one link, end together and start together, so all
eight waited out the same round trip. And at the end, runs of one 4 MiB piece spent a third of their time waiting.

Lengths now vary by chance between a half and one and a half. A lease fills its slot only for the share of its time in
which bytes flow, so short runs from a distant hub overlap, which also serves a repository of many small files. With
those, and a shorter wait at boot, the row gave 1.025; 0.26 s of the remaining 0.42 s is the lookup before the first
request. Runs on a loaded machine gave 1.07 to 1.10 either way.

## Between releases

The baseline gave each release an equal share, and took a pull of one shard as part of its whole release. In the busy
week such a pull waited 15 s on a floor of 1.6 s. A node's own link was worse: it took files in turn, so a 24 MiB
release sat behind the shards of a later one of 320 MiB.

The number is a ratio, so a second matters more to a small pull. Each distinct set of files is now its own release.
Every release keeps one lease running, so none starves; the other slots go in inverse proportion to what is left. A
node asks its neighbours first for the release that it is nearest to finishing. The busy week's worst ratio fell from
8.1 and 9.2 to 4.0, one run each. It cannot reach 1, because each floor supposes an idle link.

## Links that the first eight leases do not fill

Every benchmark had a hub that eight connections saturate. A sweep of other shapes, all with 24 nodes, 200 MiB and
12 MiB/s, found two that went badly. Each number is one run's worst wait over the floor, on a busy machine.

| Case | Before | After |
|---|---|---|
| 700 KiB/s a connection, so 18 are needed | 1.140, 1.131 | 1.077, 1.061, 1.066 |
| 400 KiB/s a connection and 200 ms away, so 31 | 1.486, 1.468 | 1.237, 1.247, 1.230 |
| The first successor's uplink slows to 200 KiB/s | 1.189, 1.136 | 1.106, 1.108, 1.089 |
| The coordinator's does | 1.683, 1.085, 1.588 | 1.085, 1.241, 1.089 |
| 30 shards, 150 ms away, 2 MiB/s a connection | 1.204, 1.151 | 1.178, 1.179, 1.197 |

The search for slots took ten seconds to reach 27, and then stopped there, because the last tenth of the link is less than
the 15% that a trial must gain. Until its first failed trial a route now doubles, after half a round of leases. Then it keeps a
quarter more than the last number that paid.

A lease waits for [all three successors](write-ahead-leases.md), and a slow one's answer queues behind its own uploads. So one slow
machine throttled the site. That wait now counts like the hub's latency: more leases are on their way at once. No successor is
made a fetcher while another node will do, where before only the first was spared.

Tried and dropped, each a few lines behind a switch:

- **Leases of three seconds.** They ride out a frozen successor (1.006 against 1.041) and part of a frozen coordinator (1.032 against
  1.055). But each frozen fetcher then costs three times the slack, and a site that runs out of slack waits for a minute.
- **Freeing a slot when its lease is expected to end,** to break up the convoys of the last row, where every lease is one piece.
  It made that row worse (1.211, 1.222), and one with 24 shards 60 ms away too (1.116, 1.133 against 1.048).
- **Counting the latency twice.** No gain that the noise did not cover. The last row stays as it was.

The same sweep had a hub outage of 2 s cost 3.5 s, because the pause between probes doubled. It now grows by a quarter.

## A doubling that gained nothing

At 1.5 MiB/s the bolder search went to 32 leases, in six small runs of six. I saw that, found the waits unharmed, and left it. That was
wrong: `site-1000` then took 1.15 and 1.17 times the floor in two runs of five, with a tenth of the file fetched twice. My reading is that on a
crowded link a lease queues for its first byte, which counts as latency, so the rest looks faster than it is. A doubling must now gain half,
not 15%. Five small runs then stayed at 10 leases, and six of `site-1000` gave 1.017 to 1.029. The narrow hubs above gave 1.057 and 1.258.

That threshold had a price, which I had not looked for. `narrow-hub` needs 25 leases, so its step from 16 to 32 gains about 1.5 times at best. It now failed,
the site fell back to 20, and the row went from 1.11 times the floor to 1.36, behind the baseline. All or nothing was the mistake: a step that gains 1.4 times
shows that the link fills at about 1.4 times the slots, so that many are now kept. Three alternating runs gave 1.30, 1.28 and 1.30 before, and 1.13, 1.13 and 1.11 after.

## Leases that end together (2027-01-05)

With 1,000 daemons on 16 cores, a release took 1.15 and 1.30 times its floor, where the code before [upload slots](upload-slots.md) took 1.06.
The hub's log showed the link idle for up to two seconds at a time. I first blamed changes of replica, and a trace showed none. A dozen leases that
start together end together. Their pieces then keep every process busy at once, the coordinator runs late, and it grants the next dozen together again.

Once a route has found its rate, leases are now granted at no more than twice that rate. The same run then took 1.09 and 1.13, and `narrow-hub` and
`line-rate-far-hub` did not move. The rest is processor time, of which this run now takes 15% to 22% more than it did.
