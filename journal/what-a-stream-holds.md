# What a stream holds

10 January 2027

**The problem.** Holders did not know of streams, so `--keep` and eviction took files from under them. On its own machine a stream held too much, and could wait for its own room.

## How a holder learns of a stream

| Option | Verdict |
|---|---|
| Count a file as used for 20 s after each request | A stream that relays feed asks nothing, nor does one ask the second keeper, or the keeper of a later share. And a small store would wait 20 s for each shard that has been read. |
| Ask the coordinator for the release's seats | A seat names a release by a sum of its files, outlives its streams by ten minutes, and is lost with the coordinator. |
| **Each machine sends each holder the list of files in use** | Chosen. A new list replaces the last, so a closed file is free within 50 ms, and a lost message is mended in 2 s. |

A use that lasted as long as the file was open could deadlock two small stores, each waiting for room that the other's stream holds. So an origin's file is not in use behind a file that is being fetched,
or once the stream has been idle for 20 s. A published file needs no such rule, since eviction already overrules its readers.

## Whose room a waiting file takes

The first idea was to let go of every stored file that had no read under way. But the package reads the headers of later shards early, and such a read would then evict the shard that is half read: a whole shard
would be fetched for each 64 MiB. So files have turns, in the order in which they became ready, and only later ones make way. The earliest open file then either has a source or gets all of the stream's room.

The stream's later fetches make way too. A delivery asks for its next file at once, and a refused file only twice a second, so the rest of the model would have passed through the store in vain.

At first, files that had lost their holder together raced for the room. A later one could win, and then make way unread: in 2 of 18 runs the hub sent over 1.5 copies for one stream. Those files are now fetched in turn.

The designs that were rejected at the start were not built; these are arguments from the code.

## Speed

`tests/streams/speed.py --layers 4`, 2.27 GB on four cores, alternating with b7b3db12. The machine's load average was over 100, and one build's times vary by a factor of two or more. "Kept" keeps every tensor, so all of its pages are new.

| | Before: seconds | After: seconds | Before: daemon's CPU s/GiB | After |
|---|---|---|---|---|
| From a holder | 5.41, 2.24, 2.42 | 7.69, 3.75, 2.55 | 2.03, 1.81, 1.82 | 2.95, 2.33, 2.31 |
| From the store | 1.57, 0.79, 0.67 | 0.99, 0.96, 0.96 | 0.57, 0.38, 0.36 | 0.51, 0.48, 0.58 |
| Kept | 5.77, 3.26, 3.37 | 7.99, 12.98, 4.04 | 2.63, 2.10, 2.80 | 3.54, 3.93, 3.47 |

The new build was slower in eight of nine pairs, and its daemon took about a quarter more CPU time. The check of the pages does not explain that: by itself it takes 14 µs for a MiB, or 0.015 s for a GiB.
Against the commit just before this change, loads from a holder took 2.21 and 4.67 s before (1.75 and 2.94 CPU s/GiB), and 2.50 to 4.62 s after (2.36 to 2.95). So the noise is as large as the difference, and a cost
is neither shown nor ruled out. It needs timing on an idle machine.
