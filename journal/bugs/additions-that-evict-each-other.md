# Additions that evict each other

Found by: a tester of the clients, on real daemons

**How it showed.** Three additions of 60 MiB were made at once, under a quota of 100 MiB. All exited 0, and only the last was left.

**Cause.** An addition waits for the quota that is set aside for another, since they may be of the same files. Once the other had ended, its files could be evicted.

**Fix.** An addition counts on evicting nothing that was added while it waited. It exits 6 instead. One that begins later still evicts the least recently used.

**Cost.** Additions that overlap must fit together.

**Test.** `TestAdditionsThatOverlapMustFitInTheQuotaTogether`.
