# `watch` left out tags after a pause

Found by: an independent test of watchers and orders

**How it showed.** After its daemon had been paused for some seconds, live tags were never printed, with no message.

**Cause.** A keeper enters its own tag in its table before it has caught up, and the list with the gap was given as news.

**Fix.** The daemon catches up before any news, and ends the list at a gap that the voters have not vouched for. The watcher names whatever it passes. [The design](../which-version-is-next.md) has the options and costs.

**Elsewhere.** A watcher that was 1,000 tags behind also missed some, and one corrupt read was taken for a conflict and skipped. Both are fixed. My first fix still believed a list with a gap if it came during the first download, before the watcher had a place. Orders work from the whole table each time, so a gap only delays them.

**Test.** `TestNewsHasNoGap`, `TestNewsHasEveryTagThatAWatcherIsBehind`, `TestATagThatIsLeftOutIsReportedOnce`, `TestWhichTagsAreWatched`.
