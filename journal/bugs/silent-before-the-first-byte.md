# Silent before the first byte

Found by: a test that failed in CI or on starved cores.

**How it showed.** On starved cores, `TestPullsThatOverlapShareOneDownloadOfAnUnversionedFile` cost two copies in 6 of 66 runs.

**Cause.** An agent that is downloading a URL [keeps the question through its own silence](a-download-through-a-takeover.md). But the coordinator learnt of
the download only from its bytes. An agent that fell silent for a second while the server had sent none was replaced, and both went on.

**Fix.** The agent says so before it asks for the file.

An agent that falls silent while it asks for the URL's headers is still replaced, since most URLs need no download, and a paused
machine must not hold those up. When it wakes, it [has to ask before it downloads](an-agent-that-woke-and-downloaded.md).

**Test.** `TestADownloaderThatPausesBeforeItsFirstByteIsNotReplaced`.
