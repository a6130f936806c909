# The last drain of a site gave no way out

Found by: an independent test.

2027-01-09

**How it showed.** A site's machines were drained in turn, and left running. The last drain waited although another site kept the releases, and advised only starting another machine.

**The cause.** Drained machines still pull, and ask the last voter for names. So it may go only once they have stopped, which the message left out.

**The fix.** The wait is right and stays. It now says to stop the other machines.

**The test.** `TestTheLastMachineToDrainSaysToStopTheOthers`.

**Cost.** None: only messages have changed.
