# Sites pool their origin links without agreeing on anything

2027-01-04

## The problem

Five sites should each fetch a fifth of a file and trade the rest. There is no coordinator above them, and a site that
is slow, late or gone must cost the others seconds.

## The choice

An agreed division needs a protocol for changing it, and every failure then waits on that protocol. I did not build
one. Each coordinator polls the others ten times a second for what they hold, what they are fetching and what rate they
achieve, and works out alone which stripes are its share.

The share is only an order of preference. A site's origin link takes its own stripes first, then those that nobody has
started, then those that another site holds and has not yet sent, and last those that another is still fetching. It
never idles while the site lacks a piece, so pooling cannot be slower than fetching alone, and taking over a lost
site's share is not a case in the code. Sites that disagree fetch a piece twice, which is all that can go wrong.

Stripes are dealt by multiples of the golden ratio, not as one block for each site. All sites then advance through the
file together, and the whole-file hash can follow them instead of starting at the end.

## Numbers

Five sites of ten, 512 MiB, 6 MiB/s from the origin and 12 between sites, in two runs: 0.221 and 0.220 of the one-site
floor, and 0.216 and 0.215 of the file from the origin. The ideal is 0.2 for both. The 0.016 is the price of never
idling: near the end a site fetches pieces that were about to arrive.

## What went wrong

A silently dead origin link was not noticed for a minute. Leases on it were revoked as slow before their holders ran
out of patience, so they came back without an error, and the origin never counted as down. Two deadlines watched one
thing, and the earlier hid the later. A lease that comes back empty now counts against the origin, whoever ended it.

## The slow site's last leases

With origin links from 1 to 14 MiB/s, the ratio to each site's own floor looked well, and hid that the slowest site ended up to five seconds after
the rest. Only the column for the pooled floor showed it. Its last leases shared 1 MiB/s among eight connections or more, and a piece under a lease was
never imported, though every other site had it by then. Now a link from another site that would otherwise idle brings such pieces too. That costs no
origin bytes, and the duplicates are at most what was under lease.

| Worst wait in `pool-unequal-origins`, side by side on a loaded machine | Three runs, s |
|---|---|
| Before | 19.2, 23.7, 19.5 |
| After | 18.5, 18.2, 18.8 |

`pool-5-sites` gained 0.3 and 0.6 s in two such pairs, and `pool-slow-links` lost 0.2 s in each, of 38. Giving a slow site fewer leases would shorten
its tail as well, and was not tried: the same slots fill its link when it is alone.
