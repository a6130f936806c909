# Refusals of the store that stay

Found by: a review of the known bugs.

2027-01-09

Each of these is loud, loses nothing, and is a [known issue](../../docs/known-issues/store.md) with a test.

**A pull fails if another program fills the disk.** Allocating every new file was built, and cured the test. It was dropped for three reasons, and [later kept after all](a-begun-file-lost-its-room.md):

- An abandoned download kept the room of its whole file, so making room cost cache or verified pieces.
- Recovery tells unfinished data by its holes. On ext4, reading the first three quarters of an allocated file of 1 MiB made the hole vanish, since the kernel had read ahead. An unfinished kept file could then pass for a damaged one.
- On tmpfs, allocating costs about as much as writing.

**`pin` fails after a pull that found its files in place.** The pull would have to refill the store. From peers or the origin, a complete folder could then fail in an outage. From the folder, every such pull would copy the model and evict others.
A `pin` that downloads is a new feature. None of these was built.

**`path` fails on a read-only disk.** A hold is a folder of links, which must be on the store's disk, and a record that outlasts the daemon. Neither can be written.

**With no daemon, a small home fails a pull.** The only other place that the command knows is the target, and a store there would be litter in the user's release.

**What 0.1.0 pulled by identifier is kept.** Its records [do not tell that from an addition](an-upgrade-left-additions-as-cache.md), and the guess has lost data before.

**A finished shard of 068da50 is fetched again.** A folder that never had a log of private files [looks like one that has lost it](a-lost-log-opened-a-private-addition.md).
