# A presigned object of several parts kept a flipped bit

Found by: a review of the fault model, and then an independent test.

2027-01-10

**How it showed.** One bit flipped on its way from the store. Both machines exited 0 with it, although the object's ETag was a checksum of its parts.

**Cause.** That checksum needs the sizes of the parts, and a signature allows no question about a part. So the checksum was dropped.

**Fix.** The length and the count of parts leave few sizes that an upload tool would choose. The key has the likeliest, and a file that fails it is tried with up to 15 others.
If none matches, the file is read again as any damaged one is. A piece that differs is replaced, and two reads that agree are accepted. A peer's sealed copy stands in likewise.
That also ends the known issue in which a machine could not take an uneven object from a peer once the store had lost it.

| When no size matches | Result |
|---|---|
| Refuse the file | Every presigned object in uneven parts would stop, and streaming writers make those. |
| Start over with no checksum | Three copies, and the last one unchecked. |
| **Accept two reads that agree** | Chosen. It misses only damage that is the same in every read. |

**Cost.** An uneven object whose length fits a usual size costs two copies, and up to 16 passes over the file. `add --url` refuses such an object under a presigned URL. These objects have new keys, so each is fetched once more.
An object that fits no usual size still has no checksum.

**Tests.** `TestAPresignedObjectInPartsKeepsNoFlippedBit`, `TestAHolderOfUnevenPartsIsNotBlamedForWhatItsStoreSays`.
