# How long a lease is, how many run, and whose turn it is

2027-01-04

## The problem

The floor is the origin link kept full from the first moment to the last. A lease is one HTTP request, so it pays a
round trip, and whatever is out on lease is at risk when a fetcher fails. Nothing may depend on knowing the link.

## What stayed

A lease is about a second of one connection's measured rate, and shrinks as the work runs out. Eight run at once.
After sixteen have come back the table tries half as many again, and keeps them if the total rose by 15%.

There is no queue of leases at the fetchers to ride out a failover, though I had planned one. A killed coordinator
cost 1.2 s of a 20 s run without it, and queued leases are more to charge to the slack when their holder freezes.

## Convoys

With a hub 80 ms away at 50 MB/s a connection, the baseline took 1.074 times the floor. I guessed too few connections.
The hub's log said otherwise. Eight leases of one length, sharing one link, end together and start together, so all
eight waited out the same round trip. And at the end, runs of one 4 MiB piece spent a third of their time waiting.

Lengths now vary by chance between a half and one and a half. A lease fills its slot only for the share of its time in
which bytes flow, so short runs from a distant hub overlap, which also serves a repository of many small files. With
those, and a shorter wait at boot, the row gave 1.025; 0.26 s of the remaining 0.42 s is the lookup before the first
request. Runs on a loaded machine gave 1.07 to 1.10 either way.

## Between releases

The baseline gave each release an equal share, and took a pull of one shard as part of its whole release. In the busy
week such a pull waited 15 s on a floor of 1.6 s. A node's own link was worse: it took files in turn, so a 24 MiB
release sat behind the shards of a later one of 320 MiB.

The number is a ratio, so a second matters more to a small pull. Each distinct set of files is now its own release.
Every release keeps one lease running, so none starves; the other slots go in inverse proportion to what is left. A
node asks its neighbours first for the release that it is nearest to finishing. The busy week's worst ratio fell from
8.1 and 9.2 to 4.0, one run each. It cannot reach 1, because each floor supposes an idle link.
