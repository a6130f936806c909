# One rule for sharing a link

The release with the least left goes first, on ports and on rack links, as it already did on the origin link. A holder's port goes first to what no other holder can supply.

Ratios are the worst wait over the floor, from `kettle-lab sim table 'broadcast-(shared|small-first)'`, one seed each. "Before" is commit b7f46c20 with the same rows.

## The problem

Two quotas gave releases *equal* shares of a port, one for each direction, and nothing governed a rack's link. So a holder gave a third of its port to each of three releases, though two had another holder.
And a release of 2 s took up to 9 s beside one of 16 s.

## The design

- **On a port**, one controller serves both directions. The first release is not limited. The others' transfers are halved at each tick while the port is full, and grow by one while it is not. A sender reads what each asker has left from its bitfields.
- **For holders**, the coordinator gives each release with few holders one of its own, and tells that holder which releases to put last. A plan starts at the holder that the fewest releases need.
- **For rack links and plans**, the coordinator pauses the long release. No node sees a rack's link, and a tree has no slots to give up.

A pause needs no estimate of a link. It ends with the short release, or after 1.25 times what the short one's bytes would take at the long one's rate. So the long one loses about what a full link would have cost it, even if the short one is slow
for reasons of its own. Where only racks are shared, their links may have room for both, so the short release first gets 0.4 s to show that it is slow.

## Results

See the table in the next revision of this entry.

## Options that I did not build

- **Weights for each holder and release**, worked out by the coordinator. An earlier experiment gave 1.18 with them. An order is simpler, and needs no virtual time.
- **Keeping one transfer for the long release** during a pause. Six gateways with one each would still take three quarters of a rack's link from a tree's two.

## What it costs, and what is left

- A pause stops askers that share only a rack's link with the short release, and a whole plan if it stops half. With 6 of 48 machines wanting both, the other 42 took 1.18 times their own floor, where the median had been 1.06.
- Releases within a factor of four of each other share a rack's link as TCP does.
- A release that is still coming from the origin neither pauses another nor is paused.
- The limit on a port does not apply to planned transfers, so two plans of like size from one holder get half each.
