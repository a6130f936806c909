# `--keep` took a step from a stream

Found by: an independent test of b7b3db12.

**How it showed.** A worker with no room got 40 of 96 tensors after the trainer's next step, and a minute later raised code 6. A pull on the same link finished.

**The cause.** A file counted as in use only while a neighbour in the swarm traded it. Holders knew nothing of streams, so eviction passed over them too. With no holder left, the stream blamed its want of room.

**The fix.** Each machine tells the holders which files its streams use, and that joins the one answer which retirement, eviction and `gc` ask for; see [the design](../what-a-stream-holds.md). A stream with no holder asks whether its tag was withdrawn, waits for the keepers of one that was not, and gives code 6 only where room would help.

**The cost.** One new kind of message, which an older holder ignores. A holder with a small store waits for a slow stream, as it does for a slow pull.

**Test.** `TestARetiredStepStaysUntilItsStreamEnds`, `TestAHolderEvictsOnlyWhatNoStreamIsUsing`, `TestAStreamOfAnUnpublishedTagSaysSo`.
