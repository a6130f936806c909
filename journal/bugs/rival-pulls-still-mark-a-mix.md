# Rival pulls still mark a mix

Found by: an independent test. It is still open.

2027-01-10

Two commits were pulled into one folder within 20 ms. Of 208 rounds, 2 left `_SUCCESS` beside a mix (b7b3db12: 158 of 368), and 4 left a whole revision without its marker (b7b3db12: none).

**Cause.** A pull's look for markers and its replacement of a file are not atomic, and a pull that finds a marker in place never removes it, even as it exits 8. By reading, the lost marker comes from `beforeMarker`: both pulls can claim one marker, and the loser's `unmark` removes the winner's.

**No fix has been tried.** A lock could cover the placing of markers and the last check.

**Test.** `TestAPullThatIsOvertakenJustBeforeAWriteLeavesNoMarkedMix`, which is expected to fail. A claim holds one pull between the look and the write. The lost marker has no test.
