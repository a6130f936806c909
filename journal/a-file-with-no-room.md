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
Probably the coordinator has the unproven copy hashed, which opens it. The fault is in tying room to opening, rather than to wanting.

## Room for a wish

The same fault had a second face. On separate machines, a node that kept trying through 20 s of a full disk took in 458 MB, and had lacked 362. A retry
that found its file open skipped the check for room, asked its peers for pieces, and learned of the full disk by failing to write them.

Now the first wish for an open, unfinished file is held back from the member until the janitor has found it room. The file stays open meanwhile, and also
after a refusal, so peers go on reading it. The search ends when its last wish does, and so evicts nothing for a pull that has gone.

Two tests in `tests/audit` use a file of 24 MiB and a disk of 64, and were run three times on each side:

| | Before (`4a8892b`) | After |
|---|---|---|
| Piece bytes that peers sent during 20 retries, a second apart, on a full disk | 199, 165, 191 MiB | 0, 0, 0 |
| A retry at once, when eviction can make the room | exit 6, each time | exit 0, each time |

A closed file still gets its room as it opens, when the member knows of the wish but can ask for nothing yet. Holding those wishes back too would be one
rule in place of two. I did not build it: only opening a file shows whether a twin makes room needless, and room set aside for a closed file would need an owner to give it back.

## Space kept free

`keep-free` used to be applied only by the patrol, after a pull had taken the space, and the patrol cannot evict what a pull is
using. On Kubernetes the kubelet then evicts the daemon, the only program that could free the space. Now the store counts the
margin where it already sets room aside, under one lock, so pulls at once cannot each count on the same space. A second check in
the collector would have needed its own sum of the downloads under way.

A margin that can fail a pull must suit every disk, so the defaults became shares: 200 GiB would have refused every pull on a small
machine. The chart's 17% is just above the kubelet's default of 15%. The packages' 2% is a guess.
