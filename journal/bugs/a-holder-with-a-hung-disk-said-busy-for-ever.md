# A holder with a hung disk said "busy" for ever

Found by: an independent test of stalls and the origin bound.

**How it showed.** Ten machines pulled a file whose only holder had a hung disk. They never ended, and named nobody. One machine alone did give the holder up.

**The cause.** The hung uploads filled the holder's slots, so it answered the others with `Busy`, which clears a suspicion.

**The fix.** A holder says `Busy` only while its disk serves its uploads. After ten seconds without, it declines the file, and so becomes a suspect like any that sends nothing. Askers of the last release need no change.

**Other places checked.** A holder whose network takes nothing cannot send `Busy` either. Other sites are never told it.

**The tests.** `TestAHolderWhoseDiskHasHungDoesNotSayBusy` and `TestAHolderWhoseDiskHangsIsGivenUpThoughManyAsk`.

**Considered.** The asker could disbelieve `Busy` after one failed transfer. But a hiccup would then make a suspect of a slow holder with a long queue. Only the holder knows whether it is sending.
