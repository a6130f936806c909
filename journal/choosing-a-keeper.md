# Choosing a keeper

2027-01-10

The second copy went to the machine that kept least. In a training loop that is the machine without the last step, so the step travelled whole. And a machine behind a sick port kept least most often: with one machine of three
at 14 Mbit/s, every other step took 5 s. A keeper was replaced only after 30 s with no progress at all.

## The previous step

A keeper of the name's latest tag now comes before the emptiest machine, but after site and rack. Without `--keep`, that would put every tag of a name on one machine until it was full. So the preference ends when the machine is eight releases ahead,
which costs one whole transfer in eight.

## A slow keeper

| Option | Why, or why not |
|---|---|
| Rank by the coordinator's verdicts on uplinks | A keeper needs its downlink and its disk, and an idle machine has no verdict. |
| A fixed least rate | A gigabit is sick in one site and usual in another. And if the publisher's own link is the limit, every publish would try a second machine in vain. |
| Ask the kernel which end is the limit | A full port at the receiver looks like a full port at the sender. |
| **Try another machine, and remember the outcome** | It is the only evidence that tells the two apart. |

A keeper that is under half of the expected rate for 1.5 s gets one challenger. Both copy, and the first that is whole keeps the release. If the challenger is not twice as fast after 3 s, it is dismissed, and the publisher lowers
what it expects. If it wins, the publisher avoids the loser. Either lasts 30 minutes. So a slow site pays for one short trial in that time, and the challenger's cache for the room that it made.

A challenger can win unfairly, by copying from the keeper what that had already. So a keeper counts as beaten only if it was over a second from its end.

The first version could confirm a release on one machine. With two keepers to recruit, one slow and one that failed, the challenger took the failed one's place and then won the slow one's too. A later test found that.
A trial now ends whenever the chosen machines change, since the challenger's rack was picked for those as well.

The loser is told before the tag is bound, and stops at once. Otherwise it would finish as a third keeper, and trimming, which ranks by a hash, might remove the fast one.

With the port at 14 Mbit/s, the slow machine now keeps at most two of twelve steps. In the simulated site, where one machine needs a minute and the other a second, the slow one is asked once in 24 steps, and no step takes over 5 s.

The memory is each publisher's own, and ends with its process. Repairs and drains do not use it.
