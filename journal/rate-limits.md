# Rate limits that do not look like stalls

2027-01-04

Every transfer has a deadline on progress: a neighbour is asked no more after a
second of silence, and an origin response is abandoned after a second and a half.
A limit that makes bytes wait is exactly what those deadlines look for. The two
choices below follow from that arithmetic; the alternatives were not built.

**The origin limit delays grants.** Slowing each fetcher's reads would need every
node to know its share of a site-wide number, and would leave the origin filling
socket buffers that are lost when a lease moves. The coordinator already paces leases
between sites with a token bucket, and now does the same for the origin. A lease that
has begun runs at full speed, so no deadline sees the limit. Three nodes that pull
12 MiB at 4 MiB/s cost the hub exactly 12 MiB. The price is that the limit holds over
a second or so, and not for each packet.

**The upload limit deals out slices.** Waiting for a whole 256 KiB frame at 1 MiB/s
with eight neighbours would leave each silent for two seconds. Links take a 256th of
a second's worth in turn instead, so with the most neighbours that a node accepts,
128, each hears something twice a second at any rate. A test on virtual time holds
that from 256 KiB/s to 1 GiB/s.
