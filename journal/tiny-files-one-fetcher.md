# The tiny files of a release go to one fetcher

2027-01-04

## The problem

A file of under 1.75 MiB has no slack. If its fetcher freezes with the lease, the hub may have sent the bytes, so the site waits
for `--dead-after`. A real repository has several such files, and they went to as many different fetchers. So any one of about
eight machines could stop the release, though only in its first moments, since tiny files go first.

## The options

- **Lease a quarter of the file at a time, and relay it.** Only this removes the wait. But a `config.json` would take four
  requests or more, and nodes would trade bytes that no hash covers. Not built.
- **Lease each tiny file whole,** to shorten the window. A killed fetcher would then lose all that the hub had sent. Not built.
- **Give them all to one fetcher.** The window is no shorter, but one machine stands in it.

I simulated 20 nodes, and 64 MiB with nine small files at 25 MiB/s, freezing one node at 200 moments of the first second.
These are the runs in which the others waited out `--dead-after`:

| Frozen | Hub's round trip | Spread | One fetcher |
|---|---|---|---|
| Any node | 20 ms | 24 | 6 |
| Any node | 80 ms | 28 | 2 |
| A fetcher | 20 ms | 25 | 14 |
| A fetcher | 80 ms | 49 | 24 |

## The cost

None that shows with gigabit links: 1.022 times the floor either way. Where a node's link is barely faster than the origin's,
1.055 became 1.059, which is 11 ms. I first applied the rule to every tiny file, and a repository of 600 of them went from 1.010 to
1.016, or from 1.033 to 1.057 on the slow links. So it applies only while a larger file is wanted too, which keeps the link full.

## Hanging up too soon

`tiny-files-cut` failed in the independent check, and on that seed in 9 runs of 60. Each time a fetcher hung up on a response that the hub had
sent into a cut link, although it keeps such responses while it is cut off. I guessed twice. First, that the cut had just healed while TCP was still
backing off: remembering recent cuts alone failed 3 runs of 24. Then, from the hub's log, that the victim was a coordinator that could not send, which goes
on hearing reports for two seconds: waiting 3 s instead of 1.5 failed 9 of 60, since it now hung up just as the cut healed. Both were true, and together
they failed none of 120. A hub that stalls on a small file now costs 1.5 s more.
