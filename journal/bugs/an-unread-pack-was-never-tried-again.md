# A pack that failed one read was never tried again

Found by: an independent test of b7b3db12.

**How it showed.** After a read error at a start, `verify` and `status` said to add the files again, `gc` took the pack for cache, and the files lost their marks and owners.

**The cause.** The start skipped such a pack without a trace.

**The fix.** The store remembers the pack and counts it in the quota, `status` warns, and the collector tries it again, as does each `verify`, `pin`, `rm` and `gc`. Meanwhile no mark of a small file is swept. It costs nothing on a sound disk.

**Tests.** `TestAPackThatCannotBeReadIsKnownAndTriedAgain` and `TestAPackThatCannotBeReadAtAStartCostsNothing`.
