# A lease that was overtaken cost a second copy

Found by: the recorded check, and a review of private files.

2027-01-09

**How it showed.** A download and an addition of the same file cost 1.31 copies of seven pieces, in two runs on slow disks. The addition was whole while two pieces were on their way, and they were then read again.
A file of one piece cost two copies. So did a small private file whose holder came back while a second repository was serving it.

**The cause.** In both the file turns out to be private elsewhere, as an addition is until it has been opened. The comparison that follows skips the pieces that its source is known to have served.
But a piece that came too late to be stored was not hashed, the pull did not wait for it, and a lease whose file was whole was broken off.

**The fix.** Such a piece is hashed, and noted as served. A pull that needs to know waits for the leases on its own route. And a lease of up to 4 MiB is left to finish if its file is private elsewhere.

**Tried first.** Leaving every lease of that size to finish. A request that the origin has yet to answer then costs bytes for nothing, which `TestTheOriginIsNotAskedForWhatPeersHaveSuppliedMeanwhile` forbids.

**Elsewhere.** In a file of over 16 MiB such pieces are still read again, as they are a small part of it. An overtaken piece is noted only on its fetcher, so another machine
that compares first reads it again, unless the fetcher has been served the whole file.

**The cost.** The fetcher of a file of up to 16 MiB hashes its pieces twice. And up to ten seconds, for a pull of a file that is private elsewhere, if its lease hangs just as the file comes in another way.

**The tests.** `TestASlowAdditionThatOvertakesADownloadCostsNoCopy` and `TestALeaseThatAPeerOvertakesCostsASecondRepositoryNoCopy`.
For a while the second hurried the origin before the peer had overtaken it, and passed without the fix. A tester found that. It now waits for the peer's piece, and fails 4 of 4 if the lease is broken off.
