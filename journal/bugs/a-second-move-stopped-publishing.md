# A second change of address stopped publishing

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** Machines moved one at a time, and later all at once. Publishing then waited for voters that were all running.

**The cause.** A disk noted its new address only when it took a position from the coordinator. One that joined a running group got its positions from Raft.

**The fix.** The address is reviewed whenever the note for the disk is made.

**Elsewhere.** The register follows a disk by its number.

**The test.** `TestVotersMayMoveOneByOneAndThenAllAtOnce`.
