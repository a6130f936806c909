# Versions of a URL

**How it showed.** Pulls exited 0 with a wrong file in five ways. `latest/model.bin` redirected to a new file that had the
old one's ETag. A file was overwritten in place during its last range. A body without a length was cut short of the size that
`HEAD` had stated. A proxy answered the first byte with status 200, and that byte passed for the file. Two machines pulled
`http://127.0.0.1:8000/` together, and both got the first one's file.

**Cause.** Each time Kettle relied on one sign, and ignored another that the server gave. An ETag is unique only within one
file, and only as of the response's headers. A loopback address is another server on each machine.

**Fix.** The place to which a URL redirects is part of its key, and is checked on every response. An ETag with a hash in it
needs no such help, which spares the signed links of object stores. A URL that keeps leading somewhere new is downloaded
whole, and so is not refused.

The server is asked again after each body, and the last bytes are withheld until it confirms the ETag. A download must reach
the size that the lookup was told. A 200 with a partial `Content-Range` is a 206, and a file that seems to have one byte is
downloaded without `Range`.

A node of a site that spans machines looks a loopback address up by itself, and its own address goes into the key.

**Cost.** One `HEAD` after each range of a URL without a checksum, and a second probe of a URL that redirects. Machines that
each reach one server through a tunnel on loopback no longer share a download, unless the URL states a digest.

**Tests.** `TestARedirectThatMovesIsAnotherVersion`, `TestARedirectThatKeepsMovingIsDownloadedWhole`,
`TestAFileThatIsOverwrittenOnItsWayIsRefused`, `TestAnswersToAWholePull`, `TestALoopbackURLMeansAnotherFileOnEachMachine`.
