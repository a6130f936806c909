# Who keeps a site's last copy

2027-01-04

Nodes that pull the same releases have the same least recently used files, and run
out of room at the same moment: when the next release lands. Asking "does anyone
else have it?" does not help, since all 600 hear yes and all 600 delete.

I compared three rules in a model (`experiments/keepers`, commit 9846838): 600 nodes
with room for 10 releases of 30 shards pull 40 releases, evicting one after another.

| Rule | Files left in the site, of 1,200 | Recent files that the worst node gave up |
|---|---|---|
| Age alone | 300 | 0 |
| The last node to ask keeps it | 1,200 | 30 |
| The holder with the lowest hash of node and file keeps it | 1,200 | 6 |

Both rules keep everything, for 0.5% of the site's disk. The second puts a whole
release on whichever node came last, and the model flatters it: with truly
simultaneous evictions the coordinator would have to remember each permission until
its report came, and a successor would have lost them. The third needs no memory.
The keeper is a function of the census, the others' leaving does not change it, and a
census with gaps only names more keepers. It is the one built.

## What a real disk added

The tests passed with a quota, and the first run on a small XFS disk failed twice.

A pull exited 6 just after evicting enough. XFS frees blocks in the background, so
the file's second try still found the disk full, and by the time the node looked for
the reason there was none, which it took for a reason to stop. It now waits, for two
seconds at most, until the space shows.

A release of 400 MiB that could never fit emptied the store before it failed, because
each shard made room for itself. Counting the shards still wanted was not enough
either: the first refusal withdrew one, and the rest then fitted. The node now makes
room for all the files that a pull asked for together, or for none.

A later run, with a neighbour still reading the old release, showed a pull evicting
its own first shards, which had been delivered and so were no longer in use. Files
that were asked for together now count as in use while any of them needs room.

Reflinked deliveries have a link count of one and still free nothing, so the store
asks FIEMAP whether a file's first extent is shared.
