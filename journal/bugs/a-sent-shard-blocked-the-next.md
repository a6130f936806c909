# A sent shard blocked the next

Found by: an independent test of the endpoint.

**How it showed.** A client fetched three shards in turn through a store with room for one. The second got 507, "in use".

**Cause.** Every response kept its file for two more seconds, so that a fetch would outlive a redirect.

**Fix.** Only a fetch that is unfinished lingers. A file that has been sent is given back, and that comes before its last byte, since a quick client would otherwise
win the race. Keeping the delay for ranges was weighed, but then a client that downloads in chunks meets the same 507.

**Other places checked.** A range that is read from other machines takes no room here, and still lingers.

**Cost.** Ranges that do not overlap in time each open the file again.

**Test.** `TestAFileThatHasBeenSentMakesRoomForTheNext`.
