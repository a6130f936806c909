# Lasting machines fetch

2027-01-08

Killing 90% of 1,000 daemons in mid-release took 70 s with `--spot`, for 1.22 copies, on a floor of 8 s.

My first simulation of it was quick, because its lasting machines happened to ask first, and so were the fetchers. With 100 machines asking in random order, six seeds
took 60 to 64 s for 1.19 to 1.26 copies. Eight leases cover half of a file of 16 pieces, and its slack is four. So the slack was spent, and the rest waited for `--dead-after`.

A spot machine now gets a lease only once each lasting asker has 16. The worst wait of three seeds is then 1.8 times its floor of about 2 s, for 1.000 copies.

With no machine marked, the same loss still waits a minute. The cure would be never to lease more of a file at once than its slack. I did not build that: a lone small
file would need four rounds of requests, and a lease is at most an eighth of the slack already, unless one piece is more. Nor does it help if only spot machines ask.

## Pieces on slow holders

The changes to the swarm made 14 schedules of 60 late where ten weak uploaders ask first, against 3 or 4 before. Pieces that only slow members held were fetched again in
batches, each after its own wait of some seconds, and the last batch began after everything else was done. Once one batch is overdue, further pieces now join it at once.
One schedule of 60 is then late, and the mean of the worst waits fell from 19.0 s to 17.5 s.

## On real daemons

On 3e8f06a2, 900 of 1,000 daemons fell silent half way through a release of 8 MiB, and were replaced. The floor is 8 s, and each figure is one run on 32 idle cores. Unmarked, with the coordinator among them, the survivors' worst wait was 25.3 s, for 1.18 copies.
With `--spot` on all but the three seeds, which stayed, it was 22.1 s, for 1.00. On 525308ee those were 36 s and 70 s.
