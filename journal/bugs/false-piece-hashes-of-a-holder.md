# A holder's false piece hashes

Found by: the project's own list of known issues.

2027-01-09

**How it showed.** A member that forged both a piece and its hash had the endpoint of another send wrong bytes.

**No fault does that.** A holder offers hashes only if they belong to a seal, at which the same bytes matched the origin's digest. Decay changes the bytes or the hashes, and the reader refuses either. Only a holder of the fleet key can change both to match, and it could as well
answer a lookup falsely.

**The fix.** A whole file that passes through a node with no room is now hashed on its way, and its end is kept back unless it has its digest. A response that goes on from the store is cut if the hashes there differ.

**What stays open.** A range. SHA-256 says nothing of a part without all the rest, and a range is promised to move only its own bytes. A second holder's word would not help, since one key makes any number of members.

**The cost.** One more SHA-256 of a whole file that passes through.

**The test.** `TestAFileThatPassesThroughIsNotFinishedUnlessItHasItsDigest`.
