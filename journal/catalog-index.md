# The catalog is its own index

4 January 2027

A node remembers every listing that it has seen, and 40 releases a week add up to thousands. A pull
consults the catalog before it asks the hub, so the first answer after a restart is part of somebody's
wait. Recall by identifier is rare, but any record may hold the answer.

Records sit in one folder for each repository or URL. Opening the catalog reads nothing. A recall by
name reads that one folder, once. A recall by identifier reads all of them, once, and then keeps four
bytes of each identifier in memory to choose which record to read again. A separate index file would
make that first recall fast too, but it would be a second thing to keep true across power cuts, so it
was not built.

`BenchmarkRecall` has 5,000 releases of 30 shards in 500 repositories. On tmpfs, on a busy machine:

| Recall | First after a start | Later |
|---|---|---|
| By name | 1.8 ms | 0.13 ms |
| By identifier | 850 ms | 0.47 ms |

The 850 ms is also what every start would cost if opening read everything. The first version held
the catalog's lock for all of that time, which would have stalled every pull by name behind one pull by
identifier. It now takes the lock for one folder at a time.

Every lookup of a branch brings a new time and usually nothing else. Writing that down would cost two
fsyncs a pull, so the time stays in memory unless the disk would otherwise rank another commit first.
The price: after a restart, a listing can look older than it is.
