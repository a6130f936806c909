# One rule for sharing a link

The release with the least left goes first, on ports and on rack links, as it already did on the origin link. A holder's port goes first to what no other holder can supply.

Ratios are the worst wait over the floor, from `kettle-lab sim table 'broadcast-(shared|small-first)'`, one seed each. "Before" is commit b7f46c20 with the same rows.

## The problem

Two quotas gave releases *equal* shares of a port, one for each direction, and nothing governed a rack's link. So a holder gave a third of its port to each of three releases, though two had another holder.
And a release of 2 s took up to 9 s beside one of 16 s.

## The design

- **On a port**, one controller serves both directions. The first release is not limited. On an uplink it must have a quarter of what the others have left, or they get equal shares. The others' transfers are halved at each tick while the port is full, and grow by one while it is not. A sender reads what each asker has left from its bitfields.
- **For holders**, the coordinator gives each release with few holders one of its own, and tells that holder which releases to put last. A plan starts at the holder that the fewest releases need.
- **For rack links and plans**, the coordinator pauses the long release. No node sees a rack's link, and a tree has no slots to give up.

A pause needs no estimate of a link. It ends with the short release, or after 1.25 times what the short one's bytes would take at the long one's rate. So the long one loses about what a full link would have cost it, even if the short one is slow
for reasons of its own. Where only racks are shared, their links may have room for both, so the short release first gets 0.4 s to show that it is slow.

## Results

| Case | Before | After |
|---|---|---|
| A release of 2 s beside one of 16 s, on the same ports | 2.79 | 1.18 |
| The same, wanted by 6 of the 48 machines | 4.61 | 1.24 |
| The same, from the same holder | 2.49 | 1.13 |
| The same, sharing only rack links | 1.94 | 1.27 |
| Three releases from three holders, asked together | 1.50 | 1.02 |
| The same, asked over 4 s, and so in the mesh | 1.49 | 1.13 |
| Eight releases on four holders, with one, two and four copies each | 1.11, 1.30, 1.38 | **1.17, 1.38, 1.46** |
| The median machine in those | 1.05, 1.21, 1.17 | 1.06, 1.01, 1.05 |

The small release takes at most 0.6 s more than alone. The worst wait among eight releases is a little worse than before, and misses the target as it did.

On real daemons, three releases from three holders took 23.1, 18.0 and 14.9 s on floors of 22, 17 and 14, in one run in which all three plans lasted. In four runs on a machine that was short of CPU, plans ended early, and the longest took 29 to 31 s, as before.

## What failed

- **A strict order on uplinks.** All four holders served the shortest release first, and the longest, whose floor needs a whole port from the start, took 1.91. Releases within a factor of four now get equal shares, and the longest get holders of their own first.
- **The uplink's measured rate as its capacity.** That rate lasts a minute, so a port that had become slower never seemed full. The controller now uses the peak of the last five seconds.

## Options that I did not build

- **Weights for each holder and release**, worked out by the coordinator. An earlier experiment gave 1.18 with them. An order is simpler, and needs no virtual time.
- **Keeping one transfer for the long release** during a pause. Six gateways with one each would still take three quarters of a rack's link from a tree's two.

## What it costs, and what is left

- A pause stops askers that share only a rack's link with the short release, and a whole plan if it stops half. With 6 of 48 machines wanting both, the other 42 took 1.18 times their own floor, where the median had been 1.06.
- Releases within a factor of four of each other share a rack's link as TCP does.
- A release that is still coming from the origin neither pauses another nor is paused.
- The limit on a port does not apply to planned transfers, so two plans of like size from one holder get half each.
