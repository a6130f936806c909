# A checksum of plainly uneven parts went unused

Found by: a review of the limits against the promises.

2027-01-09

**How it showed.** An S3 object's only checksum was of parts, and its first and last showed that they differ in size. A flipped bit was delivered with exit 0.

**Cause.** A key has room for one size, so the checksum was dropped.

**Fix.** The key gets the mean size. The file fails by that, and is then [held to its true parts](uneven-parts-were-called-corrupt.md). That also covers parts of over 4 GiB.
To keep the old key, with the checksum beside it, would have let a file be sealed unchecked whenever no pull was there to supply it.

**Other places checked.** Three did not know of true parts, and would now have been met more often.

- An audit could not tell that it had mended such a file, and called the origin corrupt.
- `add --url` refused a sound copy.
- One failed question about a part made the file doubted, which counts against peers that have sent the right bytes. The node now waits for the store.

**Cost.** Such an object is fetched once more after the upgrade. Each machine reads it once more from its disk, makes a request for each part, and needs the store to answer.
A node of 0.2.0 that is handed the new key exits 8, until it is upgraded.

**Tests.** `TestAChecksumOfPlainlyUnevenPartsIsUsed`, `TestAnObjectInUnevenPartsIsHeldToThoseParts`.
