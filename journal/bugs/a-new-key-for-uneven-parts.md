# A new key for uneven parts got honest holders shunned

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** In a half-upgraded site, nodes of 0.2.0 exited 8 for an object of plainly uneven parts, and shunned the upgraded ones. In any site, such a file needed its store to be sealed.
If the object had been replaced or removed, the peer that had sent it was shunned, for every file.

**Cause.** [An attempt to check such objects](plainly-uneven-parts.md) gave them a key that they fail without the sizes of their parts. No sizes, or those of a newer version, counted as a failed checksum.

**Fix.** The key is that of 0.2.0 again. Objects whose parts only seem even could get a holder shunned in the same way, in 0.2.0 too. So sizes now count only if they are of the listed version.
A copy that equals a sealed peer's is checked once more. If the sizes cannot be had then, the pull starts over or fails with that reason, and nobody is blamed.

**Cost.** A flipped bit in an object of plainly uneven parts goes unnoticed again.

**Test.** `TestAHolderOfUnevenPartsIsNotBlamedForWhatItsStoreSays`. That such a pull fails at all is its expected failure.
