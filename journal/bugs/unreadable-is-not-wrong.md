# Unreadable is not wrong

Found by: the independent review of 068da50.

**How it showed.** Reads gave `EIO` for three seconds, or a daemon started with one file under the wrong owner. The bytes were
intact, and the node deleted them, also as the last keeper of a published release or the only holder of a pin.

**Cause.** Hashing had two outcomes, good and bad, and a failed read counted as bad. The claim was then erased, a thaw copied zeros
in the piece's place, and a file with no pieces left was deleted when it closed. A failed `stat` or read of the ledger was taken
for a missing file or an empty slot in the same way, and a failed read of the header wrote an empty one back.

**Fix.** There is a third outcome: the piece is put aside (`storage/aside.go`). Failing the pull and changing nothing would have
been simpler, but a sector that stays bad must not make a file unobtainable, and two keepers with different bad sectors must be
able to mend each other. So a piece that is aside can be fetched again, and the old bytes stay until the new ones are verified.
Becoming a keeper now also hashes its copy before that replaces the original.

**Cost.** A file with an outside link takes its space twice until it is repaired. A piece that replaces one that is aside is held in
memory until it is whole. The store has a new kind of file, `KEY.spare`; its version stays, since older builds ignore it.

**Tests.** `TestNoFailedReadOrOpenLosesAPiece` fails each open, read and stat in turn. See also `TestTheLastKeeperOutlivesReadErrors`,
`TestAnIrreplaceableFileOutlivesWrongReads` and `TestAWrongPieceDoesNotReplaceOneThatCouldNotBeRead`.
