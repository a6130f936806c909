# Evicting packed files freed nothing on a full disk

Found by: an independent test of b7b3db12.

**How it showed.** A pull of 1 MiB evicted 8 MB, gained no block, and exited 6. `rm` said that it had freed 14 MiB, and had freed 216 KiB. With a tight quota, the store had 72 MiB and counted 38.

**The cause.** A repacking needs room, and none was set aside. The quota counted files, and not the rows that were second copies or had been left behind.

**The fix.** A ballast of 2 MiB, which [a repacking borrows](../a-row-is-a-copy.md#room-on-a-full-disk). The quota counts every row, second copies go before any eviction, and `rm` reports only what came free. A start rejoins the two names of a pack that a copy has parted.

**Tests.** `TestRepackingWorksOnAFullDisk`, `TestTheQuotaCountsWhatIsOnTheDisk`, `TestACopyWithoutHardLinksKeepsAPackOnce` and `TestEvictingPackedFilesMakesRoomOnAFullDisk`.
