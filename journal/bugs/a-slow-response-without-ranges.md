# A slow response without ranges

Found by: the independent review of 068da50.

**How it showed.** An origin ignored `Range`, and took 80 seconds over a file. The site took 4.9 copies, and no pull ended.

**Cause.** A lease that is a minute late is revoked whatever that costs, and lateness was judged by the speed of earlier
downloads. A whole file then starts again from its first byte, and is just as late.

**Fix.** Such a lease is on time as long as its pieces keep coming at about their own pace. It is revoked only if none has
come for a minute, and for as long again as a piece takes at 16 KiB/s.

**Cost.** A fetcher whose own port crawls keeps such a download, and the site waits for it.

**Tests.** `TestASlowResponseThatCannotBeResumedIsNotBrokenOff`.
