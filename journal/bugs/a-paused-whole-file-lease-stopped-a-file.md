# A paused lease of a whole file stopped that file

Found by: an independent attempt to break the fixes for waits.

**How it showed.** A hub ignored Range, and its fetcher was paused after 8 of 96 MiB. Others waited for `--give-up-after`, though going on cost 1.14 copies. No release had this.

**The cause.** [The fix for paused fetchers](a-paused-fetcher-passed-the-bound.md) took all of a lease for sent, however long it was.

**The fix.** Each lease counts for at most the 10 MiB that its sockets hold. Where the site must still wait, pulls name the machine, also if the origin ignores Range.

**Other places checked.** Many short leases can all have been sent, so those are still waited for.

**The tests.** `TestOfALongLeaseOnlyWhatASocketHoldsIsWaitedFor`.
