# Leasing during a takeover

2027-01-05

## The problem

`cold-60-random-faults` took up to 1.25 times its floor. In a simulated copy of it, faults of the coordinator alone cost 4% at the
median, and faults of other machines alone 4.5%, but both together 21%. The traces showed why. A successor waited for every member
to join it before its first lease, or else for 0.7 s, and for 2.6 s in a site of a thousand. With a fault every second, some member
is always away. That wait came on top of the 1.1 s that it takes to notice a silent coordinator, and the leases that were running
cover only about half a second.

## What I tried

Worst wait over the floor in the simulation, as median and worst, with the most that the origin sent of any file. The second
scenario has 300 nodes, three lost coordinators and a split. In the third, 1,000 nodes boot and ask at once, lose their coordinator,
and then split for six seconds.

| Design | 60 nodes, 16 seeds | 300 nodes, 8 seeds | 1,000 nodes, 4 seeds |
|---|---|---|---|
| As it was | 1.22, 1.31; 1.08 | 1.05, 1.08; 1.07 | 1.26, 1.33; 1.02 |
| Wait one report interval | 1.15, 1.23; 1.04 | | |
| Leases of up to 3 s, and a third of the slack | 1.05, 1.28; 1.09 | | |
| No wait once the copy of the budget is known to be the latest | 1.09, 1.28; 1.04 | 1.06, 1.08; 1.08 | 1.14, 1.16; 1.07 |
| That, and stranded pieces wait their 2 s (kept) | 1.07, 1.19; 1.03 | 1.03, 1.05; 1.05 | 1.10, 1.14; 1.03 |
| That, and leases of up to 2 s and a quarter of the slack | 1.04, 1.17; 1.07 | 1.03, 1.05; 1.05 | 1.14, 1.23; 1.06 |

The wait was never what kept the origin bound. The copy of the budget lists every piece that an absent member may hold, so all other
pieces can be leased as soon as a quorum has shown that the copy is the latest.

Doing only that wasted bytes. Pieces whose holders are silent normally wait two seconds while there is other work, but in a new
coordinator that timer had never been started, so it fetched again what members were about to report.

I had expected longer leases to be the cure, since they give the link more work in hand. They help the small site, but every
fetcher that falls silent then takes more with it: the waste doubles, and the largest site gets slower. They were changes of two
constants, and were not committed.

Six of the 16 runs of the first scenario are still over 1.10. What is left is mostly the second that it takes to notice a silent
coordinator or replica, several times over.

Real processes agree. Three runs of `cold-60-random-faults`, on a machine that other work kept about half busy, took 1.06, 1.15 and
1.12 times the floor, with at most 1.01 times the bytes. The three in the benchmarks before this change took 1.18, 1.25 and 1.18.

## A file that lost its slack at the first boot

A fault test then hung for a minute, once, on a loaded machine. A throttled fetcher's lease could not be revoked, because the file had no slack
left although nothing had been fetched twice. The pulls had arrived before every member had reported, so the coordinator had leased the end of the
file. When the last report came it found pieces in the site and no copy of the budget, and charged the file for everything that an earlier
coordinator might have spent. Pieces at the file's end no longer count for that. Before the change 4 of 40 runs took over 20 s; after it the worst took 11.5 s.
