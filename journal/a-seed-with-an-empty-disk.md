# A seed with an empty disk

2027-01-05

## The problem

A running site [finds a seed that has forgotten it](finding-a-forgetful-seed.md), if it can reach it within 0.6 s. Otherwise
the seed starts a second site and fetches its own copy. Two tests of real processes, in `tests/audit`, showed both ways in
which that happened, and each cost 2.00 times every file:

1. All three seeds are killed, and the one that was wiped is back six seconds before the others.
2. The only seed is wiped, and the other members are frozen for six seconds while it starts.

## What I tried

Schedules aimed at returning seeds, 10,000 from seed 9,100,000, with no second site excused:

| Design | Break the bound | Mean longest wait | Case 1 | Case 2 |
|---|---:|---:|---|---|
| With [`Coverage`](one-type-for-a-current-budget.md) alone | 143 | 6.22 s | | |
| A lone seed gives the other seeds their restart grace | 134 | 6.26 s | 1.02 times | |
| That, with terms on disk and an incarnation | 137 | 6.23 s | | |
| That, with `--bootstrap-expect` one above the number of seeds, instead | 4 | 6.36 s | | 1.00 times |

The first case was a plain bug. A member whose machine refuses connections is alive for `--restart-grace`, but a seed that was
only presumed got no grace, so that a first boot need not wait for seeds that have not been started. Now that shortcut needs a
second node with no roster as evidence that the site is new. A seed that is started all alone, and whose `--join` names others,
waits ten seconds once. Every other first boot is as fast as before.

The second case has no cure without a setting. The seed has the same flags, the same empty folder and the same silent network as
a lone node on its first day, and that node must start. Consul and Nomad have the operator say how many nodes to expect, and I
took their name for it. It counts only while a node starts a site, so a running site may shrink below it.

The four that are left lose their seeds within a second of the site's very first start. Some nodes have then never met the
others, and together with the wiped seeds they are as many as the operator expects.

A coordinator that had been paused for longer than `--dead-after` had a similar hole. It counted its seeds again, but did not
wait to be found by the site that had given it up. It now starts over as if it had restarted.

## What I did not do

A marker outside the data folder would tell a wiped folder from a new machine, but not a reinstalled machine, and a daemon
should not write outside its folder. Requiring a majority of the seeds at every first boot would not help with one seed, or
with all of them wiped, and would stop a site whose second and third seeds are not built yet.

## Schedule 7030

This schedule was dropped from the tests as one that no design could pass. That was wrong, and it is back. In it the only seed
boots with an empty disk at 5.839 s. The coordinator and two members have been mute since 5.606 s. The last member can be heard until
5.976 s, and again from 11.968 s. On 7e69a4a the seed started a second site at 6.439 s, and the origin sent 2.00 times the file.

A mute machine cannot finish a handshake, so in those six seconds the seed hears just what a lone node hears on its first day. But
it is reachable for 137 ms before them, and nothing forces a design to miss that. With the victims fixed, and the boot at 50 moments 5 ms apart:

| Design | Break the bound | Cost |
|---|---:|---|
| As it was: a member probes a missing seed when it reports, every 250 ms | 23 | |
| A seed waits 7 s before it starts a site | 0 | Every first boot waits as long, which fails `TestAFirstBootDoesNotWaitForSeedsThatAreNotStarted` |
| A member ticks every 100 ms while a seed is missing, as a coordinator does | 0 | More wakeups and probes while a seed is off |

The last is kept, for the 16 members that probe. The second was only tried. What no design can pass is the whole family. A lone node must start within some time *W*. If
all members are mute from before the boot until after *W*, the seed cannot tell its case from that node's, and starts too.

The schedule's number alone does not guard this. A fault's victims are drawn from the same stream as the network's jitter, so any
change to the number of messages draws others. Since sockets were [modelled](the-real-range.md), 7030 mutes other machines, and passes for that reason.
So `TestAMemberFindsAWipedSeedWithinATick` names its victims, and leaves the schedule's 137 ms where it once left 260.
