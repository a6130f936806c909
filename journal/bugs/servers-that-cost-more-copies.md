# Servers that cost more copies

Found by: the recorded check of the promises.

**How it shows.** Each later pull of a URL without a strong ETag downloads it again, although the site has the file. And a server that ignores `Range` sends the whole file again after a break.

**Why there is no fix.** A date has only whole seconds, and tools that copy files keep it, so two versions can have one date and size. A weak ETag promises no equal bytes. To trust either for a later pull would trade
a copy for a wrong file. It is trusted only [across one download](a-download-that-was-dated-by-its-end.md). A server that ignores `Range` has no way to send a file's end without its start.

**The tests.** `TestAURLWithoutAnETagCostsOneCopyForTwoPulls` and `TestABreakCostsNoCopyThoughTheServerIgnoresRange` are expected to fail.
