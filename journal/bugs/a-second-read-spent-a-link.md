# A second read threw away the file of a spent link

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** A link for one download, which was always dated now, exited 3 after its file had arrived.

**Cause.** A refusal of [the second read](two-equal-reads-of-a-half-written-file.md) failed the first.

**Fix.** A lasting refusal shows nothing against the file, so it is delivered, as when the questions about its date are refused. A passing failure still begins again.

**Cost.** Such a file has only the checks of its size, as in 0.2.0. Other URLs that are dated now still cost two copies, and beside an ETag of zeros they still wait: the alternative is a mix of two versions.

**Undone.** That [delivered a mix of two versions](a-refused-second-read-gave-a-mix.md). This bug is open again.

**A second attempt.** After a lasting refusal, the file was delivered if a `HEAD` still found it. That passed both earlier tests, but such a link to a file that is being written then gave `nnoooo…`, a mix.
The two servers differ only in the bytes of the one download, so no question tells them apart. It was dropped.

**Tests.** `TestALinkForOneDownloadGivesItsFileThoughItIsDatedNow` is an expected failure. Its twin is `TestALinkForOneDownloadGivesNoFileThatIsBeingWritten`.
