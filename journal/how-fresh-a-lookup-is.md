# How long a shared lookup stays good

2027-01-04

Six hundred pulls of `main` must not be six hundred requests, and a user who has just pushed must get the new commit.
A fixed lifetime fails one or the other, so it was not built. Making every late asker wait for the next lookup is
always right, but adds a wait to exactly the pulls whose floor is shortest.

An answer is reused for a quarter of a second. Each time a crowd makes the site ask again, that doubles, up to 5 s. A
node that has had the answer already always causes a new lookup, since asking twice is how one looks for a change. A
new lookup of an unchanged commit is one request, because the old listing goes along with it.

A cold release cost 14 or 15 requests to the hub, signed links included, for 60 nodes and for 1,000. The price is that
a branch can be 5 s behind on a node that joins a crowd.

When the hub has failed for 3 s, the newest listing that any node remembers stands in, and the pull says so. A shorter
wait would let one 503 hand out an old commit. That wait is the whole of a pull from peers with the hub down: 3.15 s.

The old listing no longer goes along with a lookup; [whose-word-a-listing-is.md](whose-word-a-listing-is.md) says why.
