# A stream waited for room that it held itself

Found by: an independent test of b7b3db12.

**How it showed.** A small store had the later shards, and the holder of the earlier ones went away. The load waited for ever for others to be done with their files.

**The cause.** Every stored shard was reserved from `open` to `close`, and the program reads in order. Reading the code showed two more ways into the same wait. After a restart, the stored shards were opened first, whichever the program was waiting for. And reads that waited for a source kept all the copiers, so a file that had one could not be finished.

**The fix.** A file that finds no room takes it from the stream's later files and fetches. The command tells a new daemon the program's order, and a read with no source is set aside.

**The cost.** The shards that made way are fetched again.

**Test.** `TestAStreamGivesUpLaterShardsForOneThatLostItsHolder`.
