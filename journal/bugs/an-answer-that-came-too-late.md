# An answer that came too late

Found by: a reading of the code, and confirmed on a real daemon.

**How it shows.** A server took over three seconds to begin one answer. The node hung up and asked again, and the server sent both answers: two copies of an 8 KiB file. The same goes for
a lease that is taken back before its headers have come.

**The cause.** A response is charged for what may be on its way only once its headers have come. A server goes on sending until it hears that the connection is closed.

**The fix.** For a file with no slack, the fetcher no longer hangs up before the headers. It leaves that to the HTTP client, which waits ten seconds, or as long as a slow server has needed.
A larger file loses little: a closed connection refuses the first packets of the answer.

**The cost.** A request for a tiny file that is really lost is repeated after ten seconds, not three.

**What is left.** An answer that takes longer still, from a server that is not yet known as slow. Until it comes, the request looks like a lost one, which must be repeated or the pull never ends.

- To charge such requests would not stop the second one, since nobody has the piece. And a hub that hangs would use up every file's slack without sending a byte.
- To keep the first open in the background would only show afterwards that both were answered, and would have the whole of it sent.

**The tests.** `TestASmallFileIsNotSentTwice`. `TestAnAnswerThatComesTooLateCostsNoCopy` is expected to fail.
