# A restore without hard links doubled the store

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** After `rsync -a`, a store with a quota of 100 MiB took 189 MiB, and nothing said so.

**Cause.** An import links its data under two keys, and the quota counts them once. The copy gave each key an inode, and nothing joined them again.

**Fix.** A file that has just been hashed gives its inode to its closed twins. Each start hashes all kept files, and `verify` the rest. An inode with a link outside the store is never joined, so nothing that was unshared is shared again.

**Other places checked.** `keep-free` goes by the disk's own count, and was right.

**Cost.** A `stat` for each twin at each check.

**Test.** `TestARestoreWithoutHardLinksDoesNotDoubleTheStore`.

**A damaged copy beside a sound one.** If the addition's own inode had gone bad before the two were joined, pulls waited for a source, although the other key had every byte.
A piece that was put aside is now also looked for in twins with other inodes, and checked like any other. That alone left a whole file that nobody sealed, so a kept file
that has become whole is now sealed at once, which joins the two. It costs one `open` of each twin for each bad piece (`TestADamagedAdditionIsMendedFromItsTwinAfterARestore`).
