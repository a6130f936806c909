# The slack must also cover the pieces that fetchers have begun

2027-01-04

## The problem

Under 24 kills and 24 pauses in 14 s, a file of 3 MiB cost the origin 1.35 and 1.40 times its size, in 2 runs of 11.
The lease table never overspent. But a killed fetcher takes the piece it had begun with it, and that piece must be
fetched again whether or not slack is left. I had set aside a twentieth of the file for such bytes. For a file of twelve
pieces that is less than one piece, and eight of them could be on their way at once.

## What I tried

| Rule | Runs over 1.3 |
|---|---|
| None | 2 of 11 |
| Once a file has lost something, what is on lease must fit under the bound | 1 of 8 |
| Count a piece for each fetcher at work, count lapsed leases as lost, and keep one piece in reserve | 1 of 24 |
| The same from the first lease on, unless pieces take under 100 ms | 0 of 43 |

Five more runs of the last rule never started: sixteen copies of the test ran at once, and their ports collided.

The second rule also had a fault that no test showed: it counted a frozen fetcher's lease as exposed even after its
pieces had been replaced, which could have stopped a file for a minute.

I had assumed that a file which has lost nothing can afford any risk. It is the first round that is most exposed, since
small files go first and all eight slots land on them.

## The cost

A file of under seven pieces has no slack now, where it took four before, so it waits for a silent fetcher. A small file
alone takes a round trip or two more while the rate is unknown. A repository of 600 small files ran at 1.055 times the
floor, against 1.058. The bound can still be passed if a small file's only fetcher is killed again and again: no rule
avoids that without resuming from bytes that were never verified.

## The exception for quick pieces is gone

A random trial gave all 20 pieces of a file to one fetcher at once, because the origin was quick. That fetcher's link was crawling, and
the file cost 1.37 copies. How fast earlier pieces came says nothing about the next fetcher, so the rule now always applies.
