# An old download under a new ETag

Found by: a tester of the clients, on real daemons.

**How it showed.** An operator added last week's download with `--url`. The server had since replaced the file with one of the same size. Every pull of the URL
in the site then exited 0 with the old bytes. A `#sha256=` in the URL was dropped in silence.

**The cause.** The file was stored under the URL's present ETag, and only the sizes were compared.

**The fix.** The file must match the URL's stated digest, or the server's checksum. If there is neither, the node reads the server's file and compares their
SHA-256. A sample would be cheaper, but would miss a small change.

**The cost.** Such an addition takes a copy from the origin, whatever the site has. To avoid that, state the digest, here and in the pulls.

**The test.** `TestAnOldDownloadIsNotAddedAsItsURLsPresentVersion`.

[A site shares that copy](a-comparison-for-every-machine.md). Pulling the file through the site was tried first, and was undone: a tester found that
an addition which was then refused had evicted another's only copy, that it needed room twice, and that it made a presigned file private.

A last tester found that the comparison was one request, neither repeated nor resumed. It now goes on where it was, until ten tries in a row bring nothing.
`TestAnAdditionOfAURLOutlastsAHiccup` shows it. A reviewer then found that it failed if the server ignores `Range`. It now starts over there, up to
three times: `TestAnAdditionOfAURLStartsOverIfItsServerCannotResume`.
