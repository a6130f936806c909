# A publish that evicts in vain

Found by: a tester of operations, on real daemons

**How it showed.** A checkpoint that was larger than the disk was published. Everything was evicted, the only copy of an addition too, and the command then
exited 6. So it did if the files fitted here, but on no other machine.

**Cause.** Only the quota was judged beforehand. Room on the disk was made shard by shard, and the second keeper was sought afterwards.

**Fix.** Before it stores anything, a publish checks that eviction could make the room for all its files on the disk, unless they can be reflinked. If it will have
to evict, it also asks the other machines in turn whether they could make the room, and exits 6 if all say no. Files that a machine has already are not counted. To find
those it hashes the files, but only if it would otherwise refuse. At first it went by the room that the machines report. A tester showed that this leaves out their pins
and holds, and takes a drained machine for a full one.

**Cost.** A new request, and two more questions for a publish that evicts. It refuses only what is certain. If a machine does not answer or is drained, the publish evicts and
then waits, as before.

**Tests.** `TestAPublishThatCannotFitOnTheDiskEvictsNothing`, `TestAPublishThatNoOtherMachineCanKeepEvictsNothing`, `TestAPublishEvictsNothingIfPinsFillTheOtherMachines` and
`TestAPublishThatMustEvictWaitsForADrainedMachine`.

It now [waits before it evicts](a-publish-that-evicted-and-then-waited.md).
