# A restart made a stream give up on its holder

Found by: an independent test of b7b3db12.

**How it showed.** The only holder was away for 30 s, and the stream's own daemon restarted meanwhile. The load raised code 6 after 5 s, and not after a minute.

**The cause.** Only the old daemon knew that the stream had had a holder.

**The fix.** The command says that the stream is resumed, and any such stream waits the full minute.

**Test.** `TestAStreamStaysPatientAcrossARestart`.
