# An answer that came too late

Found by: a reading of the code, and confirmed on a real daemon.

**How it shows.** A server took over three seconds to begin one answer. The node hung up and asked again, and the server sent both answers: two copies of an 8 KiB file. The same goes for
a lease that is taken back before its headers have come.

**The cause.** A response is charged for what may be on its way only once its headers have come. A server goes on sending until it hears that the connection is closed.

**Why it is open.** No fix has been built. Two were weighed.

- To charge such requests would not stop the second one, since nobody has the piece. It would only limit how often leases are taken back. And a hub that hangs would use up every file's slack
  without sending a byte, so that pulls would then wait for any paused holder.
- To wait for every answer would hide the end of an outage, and leave a pull on a request that has been lost.

What is left to try is to keep such a request open in the background, and to charge it if its headers do come.

**The test.** `TestAnAnswerThatComesTooLateCostsNoCopy` is expected to fail.
