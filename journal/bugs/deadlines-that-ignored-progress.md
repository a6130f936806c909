# Deadlines that ignored progress

Found by: the author of the fix for a listing behind a slow port, and the author of the fixes for origins.

**How it showed.** A pull waited for ever if one answer of the hub took over 30 s to arrive, however steadily, or if any origin took over 10 s to begin one.

**The cause.** Each try had the same fixed deadline. So had a page of an S3 listing, and the 64 ranges of a sample together. A sample from a
server that ignores Range had none at all.

**The fix.** A body only has to keep coming: something every 30 s, and 64 KiB in 75 s. A pause of the daemon does not count against it.

For headers, doubling the timeout at each failure was rejected. After an outage a request could then hang for minutes, and its node would use memory
while the hub was well. Instead a request that times out is repeated in the background with two minutes of patience, and only a late answer marks its
server as slow. The endpoint's relay has no deadline, and needed no change.

At first every timeout was followed up, also that of a lookup which nobody waited for. On a busy machine that made
`TestARepositoryThatIsTooLongToListIsWaitedForOnce` count two listings. It now takes a second timeout (`TestOneTimeoutCostsNoOtherRequest`), which adds 10 s to the times below.

A tester of this fix found two new stalls. An answer that trickled at a byte a second counted as progress, and had ten minutes, so it held up the site. Progress is
now reported for each KiB, so another asker gets a turn (`TestATrickleIsNoProgress`). And a hub that answered its queue after a pause counted as slow. That now takes two
late answers in a row (`TestAPauseOfAServerDoesNotMakeItSlow`), which adds one answer's time.

**The cost.** One more open request to each server that keeps timing out. A slow server that then hangs is given up after two minutes, not ten seconds.
With 15 s for each answer, a first pull took 106 s from a slow API, 154 s from slow files and 230 s from a slow URL; before, none ended in 300 s. The
endpoint answers 503 every 30 s until the lookup has ended.

**The tests.** `TestAnAnswerThatKeepsComingIsReadToItsEnd`, `TestAServerGetsMoreTimeOnlyIfItIsSlow` and `TestABodyMayBeSlowButMayNotStallOrTrickle`.

**What was left.** [A server that is slower still](an-origin-that-was-slow-to-begin.md).
