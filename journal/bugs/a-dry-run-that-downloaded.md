# A dry run that downloaded

Found by: a tester of the clients, on real daemons.

**How it showed.** `pull URL --dry-run` downloaded the whole file if the server gave no ETag, and could evict others for it.

**The cause.** The lookup of such a URL is its download, since only the content gives it a key. A dry run made the same lookup.

**The fix.** A dry run marks its target, which makes it another question, and that lookup ends at the headers. Nothing can be fetched under its listing.

**The cost.** Such a file is always shown as still to pull, and its size as unknown if the server states none (`TestADryRunSaysThatASizeIsUnknown`).

**The test.** `TestADryRunDownloadsNoFileWithoutAnETag`.
