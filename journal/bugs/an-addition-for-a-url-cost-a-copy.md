# An addition for a URL cost a copy

Found by: a review of the limits against the promises.

2027-01-09

**How it showed.** `add --url` had the origin send the whole file, even just after a pull of that URL.

**Cause.** With no digest or checksum, the addition was always compared with the origin.

**Fix.** It is first compared with the piece hashes of the site's sealed copy under that ETag, on this machine or a peer. Only if there is none, or it differs, is the origin read.

**Other places checked.** A site that lacks the file still reads it once, for all who add it. That is its one copy.

**Cost.** One question to the coordinator, which takes a few seconds on a machine that is cut off.

**Test.** `TestAddingAFileForAURLThatWasPulledCostsNoCopy`.
