# A sent shard blocked the next

Found by: an independent test of the endpoint.

**How it showed.** A client fetched three shards in turn through a store with room for one. The second got 507, "in use".

**Cause.** Every response kept its file for two more seconds, so that a fetch would outlive a redirect.

**Fix.** A file that has been sent whole is given back, and that comes before its last byte, since a quick client would otherwise win the race.
After a range it [still lingers](range-readers-evicted-each-other.md), and whoever needs its room waits for that.

**Other places checked.** A range that is read from other machines takes no room here, and still lingers.

**Test.** `TestAFileThatHasBeenSentMakesRoomForTheNext`.
