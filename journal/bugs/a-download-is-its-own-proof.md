# A download is its own proof

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester found it on real daemons. A URL without an ETag was downloaded whole, and the pull then ended with exit 4,
because a private repository listed the same digest. Any user could so block such a URL for the others.

**The cause.** The file was private elsewhere, so its source had to serve [a sample](../a-digest-is-not-access.md). Such a URL has no
ranges to ask for.

**The fix.** The lookup has read every byte from that server, so its listing carries the file's root, which stands for the proof.

**The test.** `TestAWholeDownloadProvesAFileThatIsPrivateElsewhere`.
