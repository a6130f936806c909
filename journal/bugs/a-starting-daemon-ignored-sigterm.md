# A daemon that was starting ignored SIGTERM

Found by: an independent test of b7b3db12.

**How it showed.** After a kill that followed a large `add`, a stop during the next start took up to 196 s.

**The cause.** Nothing interrupted the opening of the data folder. Without the index, that read every packed file by itself, one after another.

**The fix.** The daemon exits if the folder is not open within 3 s of the signal, which is as safe as a crash. A start also reads each pack once, and sixteen at a time.

**Test.** `TestADaemonThatIsStillOpeningItsStoreStops`.
