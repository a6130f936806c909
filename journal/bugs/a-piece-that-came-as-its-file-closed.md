# A piece that came as its file closed

Found by: a tester, on real daemons

**How it showed.** Now and then a small file was fetched from the origin again, though a machine had it whole and unsealed, from a pull that had been interrupted.

**Cause.** A piece is stored off the loop, which hears of it a moment later. An interrupted pull of many files closes most of them at once. If that came in between, the file
was closed as empty and reported as gone, and the news of its piece was dropped. The bytes stayed on the disk, and nobody knew of them until a restart. That costs a copy
once the piece's sender has lost it, as a helper soon does.

The tester's own run could not be repeated: 100 pulls that were interrupted at random never hit the moment. This cause was found by reading, and gives the same state.

**Fix.** If a piece turns out to have been stored in a file that is closed, the node looks at the file again, as it does after a disk's error, and reports what is there.

**Cost.** That file's pieces are hashed once more.

**Test.** `TestAPieceThatIsStoredAsItsFileClosesIsOffered`.
