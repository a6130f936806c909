# The daemon paid for a user's pages

Found by: a review, and then an independent test of b7b3db12.

**How it showed.** A caller that did not allocate its memfd had the daemon touch 512 MiB of it first, which counts toward the daemon's limit.

**The cause.** Only the Python package allocated the pages, and the daemon did not check.

**The fix.** The command touches the pages of each read, and the daemon checks just before each write that they are there. From Linux 6.5, `cachestat` answers that. On earlier kernels, pages that are only allocated look like holes to `mincore` and `SEEK_HOLE`, so there the command writes to them. `SEEK_HOLE` alone takes time for every page up to the next hole, so it only confirms a refusal. The first version had no `cachestat`. It doubled the program's CPU time for tensors that it keeps, and refused the last release's command on every kernel.

A caller that punches a hole in the microseconds between the check and the write can still charge the daemon for that one write. No seal forbids holes and leaves the memory writable for the next daemon. `userfaultfd` would close the gap, but containers usually forbid it. A second copy would too, at a cost to every load.

**The cost.** See [the timings](../what-a-stream-holds.md#speed). The service's unit now allows `cachestat` and `mincore`. Before Linux 6.5, a stream whose command is of the last release is refused with code 2.

**Test.** `TestTheCommandPaysForAReadsPagesAndTheDaemonNever`, `TestOnlyThePagesOfPaidReadsMayBeWritten`.
