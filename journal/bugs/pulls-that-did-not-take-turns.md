# One of two pulls through a small store exited 6

Found by: an independent test of the limits.

2027-01-09

**How it showed.** Two pulls to another disk each fitted through the store. Together, one exited 6. So did a pull whose room a slow neighbour went on reading for over 30 s.

**Cause.** Files in use counted as if they would stay for ever. Only a pull that was already passing through the store waited, and only for neighbours.

**Fix.** A refusal says whether there will be room once the files in use are let go. A delivery then asks for one file at a time, holds nothing while it waits, and says why it waits. Every delivery waits for neighbours that make progress.

**A failed attempt.** The first version still failed one run in eight. A file that is being opened takes room before it has a record, so the survey saw nobody using it.

**Other places checked.** Holds, orders and pulls to the store's own disk reserve a whole release, and waiting for those could deadlock, so they still refuse another at once.
The same report had a store over its quota by a file. That did not show in 30 s of six concurrent pulls through two stores of 8 MiB.

**Cost.** A pull behind one that is stalled waits until its `--timeout`.

**Tests.** `TestPullsTakeTurnsInAStoreWithRoomForOneShard` and `TestADeliveryWaitsForANeighbourThatGoesOnReading`.
