# An audit beside a sound copy

Found by: the simulation, with deep queues.

2027-01-06

**How it showed.** A site took 1.34 times a file. Of 1,500 other timings of that schedule, 12 broke the bound, with up to 1.95.

**The cause.** A piece was fetched a second time, around a machine that barely uploads, and a bit flipped in that copy. All others doubted the file. The audit waited two seconds for somebody to seal it, and then read it from the origin.
The slow machine had the sound copy, and sealed the file a moment later.

**The fix.** If slack has been spent on a file, its audit waits up to 30 s for the present members that want it and have yet to finish. That cured 11 of the 12. In the last, the slow machine had sealed the file twenty seconds before. Such a
holder is passed over only once the others have [given it up](../../docs/design/simulation.md#what-it-still-finds).

**The cost.** A repair can begin up to 30 s later, if a bit flips in a file that has also cost slack, and some member is slow to finish it.

**Test.** `TestAnAuditWaitsForTheHolderOfAnotherCopy`.
