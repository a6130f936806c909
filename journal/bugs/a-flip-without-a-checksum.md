# A flipped bit without a checksum

Found by: the independent review of 068da50.

This bug is open, and we know of no fix.

**How it shows.** A server gives no digest and no checksum for a file, and a bit flips between it and the node that fetches
that piece. The pull exits 0 with the wrong byte, and other machines of the site get the same from that node. It says
"Downloaded" and not "Verified".

**Why it has no fix.** Take two servers with the same headers. One has the file, and its response is damaged on the way. The
other has the damaged file, and its response arrives intact. The node receives the same bytes from both, and must deliver them
in the second case. Only a second reading can tell the two apart. A flip can be anywhere, so that must cover the whole file, which
is twice its size from the origin where the bound allows 1.3. Reading again the 30% that the bound leaves would miss most flips,
and would spend the slack that recovery from failures needs. Comparing with another site would make every pull wait for one.

**What was done.** Every [checksum that a server gives](checksums-of-the-origin.md) is used, so this is left only for servers that
give none. TLS rules out damage on the network itself. A user can state the digest in the URL, as `#sha256=`.

**Test.** `TestABitThatFlipsWithoutAChecksumIsNoticed`, which is expected to fail.
