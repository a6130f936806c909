# A window in bytes

2027-01-08

## The problem

A pull asked for up to 384 files at once, whatever their size. So 160 shards on 1,000 machines were 160,000 wants at the coordinator. All shards
ended together, and the whole release was checked after its last byte. And a store needed room for all of them, even to deliver to another disk.

## The window

A pull asks for the next file while under 32 GiB, or fewer than three shards, are on their way. That is eleven seconds at 25 Gbit/s. A file leaves the
count when it is sealed, not when it is delivered, and stored files never enter it. The number is arithmetic, and was not tuned. A window that follows the measured rate
was not built, since it would throttle the only traffic that could correct it.

Tiny files go first. With 3,000 of them I expected the link to idle between round trips until the one large file began, so 37bc51c5 spread the large files
among them. That took 13.2 s from the hub and from another site, against 12.9 and 12.7, in one run each on 16 busy threads. It was removed, and never ran on an idle machine.

## A store smaller than the release

| Option | Verdict |
|---|---|
| Ask for everything, and shrink on each refusal | It evicts for the first shards and may then fail on a larger one, and a pull that cannot succeed must evict nothing. |
| **Ask the collector first how many of the largest files fit** | Chosen. A refusal later on asks again, and the window only ever shrinks. |
| Use all of that room | Every delivered shard must go at once, so a machine that is a little behind fetches it from the origin again. |
| **Use a quarter** | Chosen. The rest keeps the site's last copies. |

Only the chosen options were built. The command gets each file as a descriptor, and evicting a file frees nothing while that is open. So the command now
answers each file with a receipt, and the daemon counts the file as in use until then.

A store of a third of 320 MiB took it from three peers in 5.8 s. Six stores of half a release each, pulling together, stay within the origin bound. With slow, late, paused and killed
members and stores of a third, an independent check saw 1.0 to 1.38 copies. A pull waits for neighbours that are reading what it would evict, but not for a
machine that has yet to ask. That would let one slow machine stop all others, and the bound holds only while some peer has the piece.

Two tests had shown a refusal with a release of small shards, pulled to another disk. They now use one file that cannot fit.
