# Ranges of a file that grew

Found by: the independent review of 068da50.

**How it showed.** A client read the first half of a file by its branch. The branch moved to a longer version, and the client
got the second half from that, with 206.

**Cause.** The ledger refuses a range that ends the file if another version has been handed out. It judged the end by the new
version's size, but the client goes by the size that it learnt first.

**Fix.** A range that does not start the file is also refused if it reaches the end of any remembered version.

**Tests.** `TestNoRangeOfAFileThatHasGrownCompletesTheOldOne`.
