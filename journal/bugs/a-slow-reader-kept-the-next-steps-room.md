# One slow reader kept the room of the next step

Found by: an independent test of the core.

2027-01-09

**How it showed.** A trainer had room for one step, and a worker read the last one from it at 1 MiB/s. The next `publish` timed out after 60 s, although two keepers had the old step. A worker under an order waited likewise.

**Cause.** Cache that a neighbour was reading could go only once its tag had ended.

**Fix.** After two seconds the node asks its coordinator, and a published file goes unless this is the site's last copy.

**An attempt that lost data.** At first the last copy of a published file went too, if two more were sealed. An independent test lost both keepers, and then had three workers pull the next model together.
Each counted on the others, and all three evicted within a millisecond, under the new keepers. That part was undone.
So was letting a hub's file go under its readers, which cost 1.85 copies from the origin with no fault.

**Other places checked.** Pulls, holds and additions make room by the same code.

**What stays open.** One holder of each file has its last copy, and still waits. That is the trainer for about a third of its files. A cure must know that two keepers are whole now.

**Test.** `TestNobodyWaitsForANeighbourThatCanReadElsewhere`.
