# The identifier of a part was denied

Found by: an independent test of b7b3db12.

**How it showed.** `pull team/x@1 --include a.bin` printed an identifier. `pull` and `pin` of that exited 3 on the same machine.

**The cause.** The catalog took the files that had roots for those that had been pulled. The listing of a published release or an addition has every root from the start, so no part was noted.

**The fix.** The files that a pull has delivered are noted as a part too. My first attempt noted only those, and so lost the identifier of an earlier commit whose files a later one has, which `TestASquashedReleaseCanBeResolvedAgain` showed. It costs nothing.

**Test.** `TestAPartOfAListingThatHasAllItsRootsIsKnownByItsIdentifier`.
