# Servers that never gave their file

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester attacked [the checks of a URL's version](versions-of-a-url.md) on real daemons, and found servers that had
worked before them. One that allows two requests a second refused each confirmation, so the body was thrown away: 19 copies, and no
end. Mirrors, or machines behind one address, with different times for one file looked like an overwrite. A checksum of a `HEAD`'s own
empty body was taken for the file's. A `HEAD` that is never answered stalled each range. `App.vue` was taken for a sign-in page.

Two wrong files were older than those checks: one that a writer finished in place during its download, and a JSON error with status 200.

**Cause.** Each check took one answer for proof. A time of the last second was ignored, since some servers make theirs up.

**Fix.** A confirmation waits about twelve seconds for a busy server, and one second for a `HEAD` where ranges work. A download asks the
place that it came from, and believes another time or ETag only if the time is of the download or the server keeps giving it. That
also tells a new file's real time from a made-up one. Templates may look like pages, and weights may not be a short JSON message.

A second tester found that this passed a mix of two versions if that place was signed for `GET` alone, and that one 429 had always
done so. The URL itself is then asked, and a busy server is given ten seconds. If it then puts off a `GET` too, the download is begun again.

**Cost.** A download from a server that makes up its times takes a second longer. Confirmations still count toward a server's limit on
requests. At one request a second, half of 24 MiB had come after 120 s, where all of it took 68 s without them. A `#sha256=` avoids them.

**Tests.** `TestAwkwardServersGiveTheirFile`, `TestANewFileThatIsFinishedOnItsWayIsRefused`, `TestANameSaysWhatAFileMayLookLike`,
`TestAnOverwriteShowsThoughTheFirstHEADIsRefused`, `TestAServerThatStaysBusyHasNotVouchedForADownload`.
