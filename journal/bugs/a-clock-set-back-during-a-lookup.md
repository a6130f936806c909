# A clock that was set back during a lookup

Found by: the recorded check of the promises.

**How it showed.** A daemon's clock was set back while a pull waited for its listing, and the question was then asked again. The pull rejected every answer until the clock
had caught up, and asked the hub 500 times a second.

**The cause.** An answer's age is the longer of the monotonic and the wall span. That assumed that the answer was sought before the caller asked. For a later one, the wall span was the step.

**The fix.** An answer that the monotonic clock shows to be later than the caller's question is recent. The other places that take such a span ask again with new readings, so they lose one answer at most.

**The test.** `TestAnAnswerIsRecentThoughTheClockWasSetBackBeforeIt`.
