# A download by a minority

Found by: the recorded check of the promises.

**How it shows.** A machine that was cut off from its site of five downloaded a URL without an ETag by itself. Other URLs waited, as promised.

**The cause.** Such a download is a lookup, and needs no lease. Lookups are answered without a majority.

**What was tried.** The coordinator withheld its leave to download for as long as it would withhold a lease. That was undone, since a tester found two worse bugs in it. With no daemon, such a pull
never ended (`TestAURLWithoutAnETagNeedsNoDaemon`). And in a minority, one earlier failure of the server passed for an outage while the download waited, so the pull got the old file. The wait also
saved nothing, since the minority downloaded the file once the split had healed.

**The test.** `TestAMinorityDownloadsNoFileWithoutAnETag` is expected to fail.
