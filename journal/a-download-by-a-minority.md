# A download by a minority

Found by: the recorded check of the promises.

**How it showed.** A machine that was cut off from its site of five downloaded a URL without an ETag by itself. Other URLs waited, as promised.

**The cause.** Such a download is a lookup, and needs no lease. Lookups are answered without a majority.

**The fix.** The coordinator withholds its leave to download for as long as it would withhold a lease, and tells the pulls why.

**The cost.** Such a pull waits in a minority, until `--split-wait` or `kettle give-up` lets it go on.

**The test.** `TestAMinorityDownloadsNoFileWithoutAnETag`.
