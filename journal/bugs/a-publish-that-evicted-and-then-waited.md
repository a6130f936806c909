# A publish that evicted and then waited

Found by: a tester of operations, on real daemons

**How it showed.** A publish on a full machine evicted the only copy of an addition, and then waited for a second machine until its `--timeout`. The others were off or drained.

**Cause.** [The check beforehand](a-publish-that-evicts-in-vain.md) only refused what was certain to fail, and otherwise went ahead. A drained machine also said that it had room.

**Fix.** A publish that has to evict stores nothing until its site has a majority and another machine says that it could keep the files. It says what it waits for, and
holds no quota meanwhile. After a wait it checks the folder, the tag and its own room again. On a drained machine it exits 2 at once. A machine that answers polls, but
takes over six seconds to say whether it has room, counts as having it, or a fleet of very large stores could never publish.

**Cost.** Such a publish hashes its files once more before it waits, and stores them only after the wait. It asks the other machines once a second. A second machine that
is lost, or fills up, after it has said yes still costs the eviction, as any publish that breaks off does.

**Tests.** `TestAPublishWithNoOtherMachineEvictsNothing`, `TestAPublishEvictsOnlyOnceAnotherMachineCanKeepIt`, `TestAPublishEvictsNothingWhileOneMachineIsFullAndAnotherIsOff`,
`TestAFolderThatChangesWhileItsPublishWaitsEvictsNothing` and `TestAPublishOnADrainedMachineEvictsNothing`.

**What was left.** The question reserved nothing: see [two publishes for one room](two-publishes-for-one-room.md).
