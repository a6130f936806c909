# A file with no room to grow

2027-01-04

On separate machines, a node whose disk had filled tried its pull again, and its site then took up to 1.98 times a shard from the origin. It looked like
one bug and was two. A file that could not be opened for writing was reported as gone, though its pieces were intact. And the pull's other files went on
making room after it had failed, by evicting its own unfinished shards.

| Costliest file, in two sites | One shard | Several |
|---|---|---|
| As it was (`f8471f6`) | 1.65, 1.67 | 1.98, 1.92 |
| Open the refused file again, only to serve it (`223bb3c`) | 1.02, 1.06 | 1.93, 1.94 |
| Report it as unproven, and evict nothing for a pull that has failed (`96fd828`, kept) | 1.02, 1.02 | 1.02, 1.02 |

The second row had a price. Room is made only as a file opens, so a retry that found it open evicted nothing, and failed again. I changed to the third
row's way in order to leave the file closed, and said so in the commit without trying it. That was wrong: retries within 8 s still fail, and one at 12 s succeeds.
Probably the coordinator has the unproven copy hashed, which opens it. The fault is in tying room to opening, rather than to wanting. That is
[not yet changed](../docs/limits.md#smaller-things).
