# A publish that evicts in vain

Found by: a tester of operations, on real daemons

**How it showed.** A checkpoint that was larger than the disk was published. Everything was evicted, the only copy of an addition too, and the command then
exited 6. So it did if the files fitted here, but on no other machine.

**Cause.** Only the quota was judged beforehand. Room on the disk was made shard by shard, and the second keeper was sought afterwards.

**Fix.** Before it stores anything, a publish checks that eviction could make the room for all its files on the disk, unless they can be reflinked. If it will have
to evict, it also looks at the room that the other machines report, and exits 6 if none can have enough. Files that are stored already, or that another machine
keeps for an earlier tag, are not counted. To find those it hashes the files, but only if it would otherwise refuse.

**Cost.** One more question to the fleet for a publish that evicts. It refuses only what is certain. A machine that does not answer, or whose room is taken by pins,
is still found out after the eviction.

**Tests.** `TestAPublishThatCannotFitOnTheDiskEvictsNothing` and `TestAPublishThatNoOtherMachineCanKeepEvictsNothing`.
