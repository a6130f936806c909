# An expired URL waited in the second read

Found by: an independent test. b7b3db12, which reads the object once, does not have it.

2027-01-10

A presigned URL expired during the second read of an object in uneven parts. The pull said that the site was looking for a wrong piece, and exited 5 at its timeout. In the first read, the same expiry exits 4 and asks for a new URL.

**Cause.** A pull with an expired URL ends once the coordinator says that nobody has an origin to ask. The coordinator said that only of missing pieces, and a doubted file has them all.
The first guess, that `blame` swallowed the 403, was wrong: the node keeps that refusal to itself in both reads.

**Fix.** The notice of a doubted file says so too, unless a lease is under way, as when another site is mending the file.

**Test.** `TestAURLThatExpiresInTheSecondReadSaysSo`.
