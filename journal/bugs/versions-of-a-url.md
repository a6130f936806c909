# Versions of a URL

Found by: the independent review of 068da50.

**How it showed.** Pulls exited 0 with a wrong file in five ways. `latest/model.bin` redirected to a new file that had the
old one's ETag. A file was overwritten in place during its last range. A body without a length was cut short of the size that
`HEAD` had stated. A proxy answered the first byte with status 200, and that byte passed for the file. Two machines pulled
`http://127.0.0.1:8000/` together, and both got the first one's file.

**Cause.** Each time Kettle relied on one sign, and ignored another that the server gave. An ETag is unique only within one
file, and only as of the response's headers. A loopback address is another server on each machine.

**Fix.** The place to which a URL redirects is part of its key, and is checked on every response. An object store's ETag needs no such
help, but a long one from another server does: Starlette's is a hash of the size and time. A URL that keeps leading somewhere
new is downloaded whole, and so is not refused.

The server is asked again after each body, and the last bytes are withheld until it confirms the ETag. A download must reach
the size that the lookup was told. A 200 with a partial `Content-Range` is a 206, and a file that seems to have one byte is
downloaded without `Range`.

A node of a site that spans machines looks a loopback address up by itself, and its own address goes into the key.

**Cost.** One `HEAD` after each range or download of a URL without a checksum, and a second's wait before it if a file without
an ETag is new. Two more probes of a URL that redirects. One that picks a mirror at random is downloaded whole by each later
pull, unless it states a digest. If it mostly picks one mirror, a pull may first start over, and cost the site up to two copies.
The same goes for machines that each reach one server through a tunnel on loopback.

**Tests.** `TestARedirectThatMovesIsAnotherVersion`, `TestARedirectThatKeepsMovingIsDownloadedWhole`,
`TestAFileThatIsOverwrittenOnItsWayIsRefused`, `TestAnswersToAWholePull`, `TestALoopbackURLMeansAnotherFileOnEachMachine`.
