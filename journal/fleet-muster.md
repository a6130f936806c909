# Orders and surveys are subscriptions

2027-01-04

`kettle prefetch` has to start a release on hundreds of machines and know when each is done, and the live page has
to show all of them. Both must survive the loss of a coordinator, and neither may cost the main job anything.

The first guess was that the coordinator's census already had what the page needs. It has the piece map, and nothing
else. It knows source keys, not names; a member stops wanting a file as soon as it is sealed, so a finished release
cannot be told from files that merely lie on the disk; and it has no rates or waiting times. Adding all that to every
report would have been paid for by sites that nobody looks at. So the coordinator asks for it, in rounds, and only
while a subscription stands. The one thing sent unasked is a card with the labels as each session starts. Without it,
a frozen machine could not be told from one that an order does not select.

Two designs were thought through and not built, so there are no numbers for them. Giving the asking node its own link
to each site's coordinator would have repeated the dialling and redirects that the coordinators' links already have,
and made each viewer a separate load abroad. Copying orders to the successors would have covered a failover, but not
the restart of a whole site. Instead the command repeats its order, and is the only one that remembers which machines
were ever selected. A machine that says goodbye for a restart leaves the roster at once, so a coordinator's own count
would report success without it.

## What it costs

One run, with 280 and 20 real daemons in two sites on one overloaded machine, for the larger site's coordinator:

| | CPU | Control bytes sent |
|---|---|---|
| Idle, 10 s | 1.21 s | 26 KB/s |
| A viewer polling once a second, 10 s | 1.41 s | 46 KB/s |
| Idle again, 5 s | 0.43 s | 26 KB/s |

The two idle readings of CPU differ by more than watching added, so it says only that the cost is small. In the same
run a prefetch by label went to 225 machines. One was frozen for about 8 s, and the coordinator was killed at 49%. All
but the killed one finished, and the command named it.

With 1,000 simulated members in the middle of a 30-shard release, a summary is 31,049 bytes, of which the machines'
progress is 1,000, and a round takes 5.0 ms (`BenchmarkRound` in `internal/core/coordinator/jobs`). Counting every piece's copies would
be 18 million bit tests on the coordinator's loop; it counts one piece in each of 512 columns instead, and takes the
two counts that matter, none and one, exactly from the census.

## What went wrong

Eviction protects a file only while it is wanted. A prefetch delivers nothing, so a sealed shard was unprotected at
once, and a machine could have evicted it, for the same release or another, while being counted as done. Errands now
reserve their files until the order ends.

The first page gave the time left as the site's missing bytes over its total rate. In a lab run it said 23 s, just
above a straggler that needed 3 minutes. It now gives both.
