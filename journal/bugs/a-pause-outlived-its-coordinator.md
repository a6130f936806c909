# A pause outlived its coordinator

Found by: an independent test, before [the change](../dividing-the-holders.md) was merged.

**How it showed.** Two releases were asked for together, and the coordinator was stopped two seconds later. The long one took 81 s, and 26 s without the fault.

**Cause.** A pause was sent with its longest length, up to a minute, and lifted by a later message. A successor knew of no pause. The length came from a rate that had been measured for only a moment.

**Fix.** A pause is sent for 1.5 s, and renewed twice a second. The rate must have been measured for half a second. The case now takes 26 s.

**Cost.** Two messages a second for each paused member.

**Test.** `TestAPauseLastsForAsLongAsTheShortReleaseMakesUseOfIt`.
