# No room for a ledger

Found by: two testers, on real daemons

**How it showed.** With no `keep-free`, a pull on a small disk that was evicting all the time exited 6 now and then: once in about 800 pulls of small files on a disk of 2 MiB.
An `add` of many small files to a full disk often did.

**Cause.** Room for ledgers and last blocks was set aside only while two files or more were downloading. A single one was admitted if its bytes fitted, and then the disk ran out
at its ledger. Nothing was evicted, since no shortage showed. An addition asks for room for one file at a time, so it met the same.

**Fix.** A single file needs that room too, unless it is a repair, which has its ledger.

**Cost.** Eviction begins about 12 KiB sooner, and a file that would leave less than that is refused if nothing can be evicted.

**Tests.** `TestAFileThatFitsWithoutItsLedgerMakesRoom` and `TestAnAdditionOfSmallFilesMakesRoomOnAFullDisk`.
