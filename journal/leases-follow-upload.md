# Leases follow proven upload

2027-01-05

## The problem

Fourteen of 96 machines downloaded well, could hardly upload, and asked first. They fetched the first seconds of the release, and
kept their leases afterwards, since they were good at fetching. The healthy machines waited 3.2 times the floor. Second copies went
to equally weak machines, and used up the slack.

The invariant that failed: **the pieces that only doubtful uploaders hold must be few enough for the slack to replace.**

## The design

Each member reports the rate at which it has lately sent pieces, from [the swarm's estimate](upload-slots.md). That makes it proven,
weak or, if it has sent nothing, unproven. Weak means four times slower than the upper quartile, so no rate is built in.

- A weak member gets a lease only if nobody else can take it, and never a second copy.
- While nobody is proven, leases spread over the files of a release and then over members. Whoever turns out weak is left with little,
  and no small shard is trapped whole.
- A tiny file has no slack, so it waits for a proven uploader while there is other work.
- Second copies start from the last trapped piece, since holders send their first piece first.
- A member that has not managed to open a file gets no lease on it. A frozen disk used to cost the site a minute, and now costs nothing
  that can be measured.

The same case now takes 1.03 times the floor.

## Wrong guesses

- That the first proven uploader should get everything while the others are unproven. It got 60 of 256 pieces within 0.3 s, and
  throttling it then cost 8 s. An unproven member now counts as having four leases.
- That a record of late leases identifies bad fetchers. When the coordinator's own link was slow, every member had such a record, and
  nobody could be given a second copy. A measured uplink now outranks it.
- That a slow start of two leases for each new fetcher would help. Each weak machine gets about one piece out in time, however the rest
  are divided, so only the total matters. I did not add it.

## Small files and frozen fetchers

A process that freezes while it alone may hold a tiny file still costs `--dead-after`. I had hoped that fetching such files later, when
the mesh already exists, would shorten that window. It did not. I simulated 20 nodes and 64 MiB with nine small files at 25 MiB/s, and
froze one node at 600 moments, 5 ms apart. These are the runs in which the others waited:

| Frozen | Hub's round trip | Before | Now |
|---|---|---|---|
| Any node | 20 ms | 10 | 13 |
| Any node | 80 ms | 11 | 19 |
| A fetcher | 20 ms | 14 | 15 |
| A fetcher | 80 ms | 29 | 17 |

The files now share the origin link with other leases, which takes about as long as waiting for the mesh did.

Fetching them later also exposed them to faults that strike in mid-release. In a fault test, a disk filled up between the request for a
`config.json` and its write, which cost a second copy. A file of one piece now has its space allocated when it is opened.
