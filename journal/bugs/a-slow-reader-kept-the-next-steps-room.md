# One slow reader kept the room of the next step

Found by: an independent test of the core.

2027-01-09

**How it showed.** A trainer had room for one step, and a worker read the last one from it at 1 MiB/s. The next `publish` timed out after 60 s, although two keepers had the old step. A worker under an order waited likewise.

**Cause.** Cache that a neighbour was reading could go only once its tag had ended.

**Fix.** After two seconds the node asks its coordinator whether the readers have another source. The file then goes, unless the other holders count on this copy. They do not for a published file with two more copies.
Evicting every published file was rejected: with its keepers lost, the reader may be their replacement.

**Other places checked.** Pulls, holds and additions make room by the same code.

**Cost.** A new field in the coordinator's answer; under one of 0.2.0 the node waits as before. The one machine that has the site's last copy of a hub's file still waits for its readers.

**Test.** `TestNobodyWaitsForANeighbourThatCanReadElsewhere`.
