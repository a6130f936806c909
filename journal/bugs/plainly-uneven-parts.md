# A checksum of plainly uneven parts went unused

Found by: a review of the limits against the promises.

2027-01-09

**How it showed.** An S3 object's only checksum was of parts, and its first and last showed that they differ in size. A flipped bit was delivered with exit 0.

**Cause.** A key has room for one size, so the checksum was dropped.

**Still open.** An attempt gave the key the mean size, so that the file failed by that, and was then [held to its true parts](uneven-parts-were-called-corrupt.md).
It [did more harm than the bug](a-new-key-for-uneven-parts.md), and is undone. To keep the old key, with the checksum beside it, would let a file be sealed unchecked whenever no pull was there to supply it.

**Other places checked.** Three did not know of true parts, and stay fixed.

- An audit could not tell that it had mended such a file, and called the origin corrupt.
- `add --url` refused a sound copy.
- One failed question about a part made the file doubted, which counts against peers that have sent the right bytes. The node now waits for the store.

**Tests.** `TestAnObjectInUnevenPartsIsHeldToThoseParts`. `TestAChecksumOfPlainlyUnevenPartsIsUsed` is an expected failure.
