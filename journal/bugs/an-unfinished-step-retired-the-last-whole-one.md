# An unfinished step retired the last whole one

Found by: an independent test of b7b3db12, and the known issues.

2027-01-10

`publish --keep 1` exited 0, and removed the last whole step, for a file that was preallocated and not filled, one that was half overwritten, one that was written through a mapping on tmpfs,
a folder with only its `config.json`, and single files as parts whose index named a missing shard. A finished save of `HuggingFaceStorageWriter` by pipeline stages was refused.

**Cause.** The check read only headers and names. It took a lone file for one that needs no others even if that was a part, and tensors from memory skipped it. It took each rank's prefix for a series of its own.

**Fix.** `checkCheckpoint` is the one check for all four kinds of publish.

- It asks the kernel for a read lease on weights and indexes, before the files are stored and again before the tag is bound. Where a lease cannot tell (NFS, overlays, another user's file), it looks in `/proc`.
  It tries for a second, since a child between fork and exec has its parent's descriptors.
- Holes and missing weights refuse nothing, because a sparse copy of zeros is sound, and so is a release of other files. They only limit what `--keep` retires.
  The first idea, to compare with the last step alone, let a second broken step retire the whole one. To retire nothing while any whole step is older would fill the disks on ZFS, where zeros are holes.
  So a step retires those that are no more whole than itself, and nothing if the step before it is more whole.
- Holes are recorded by content, in the table. A record by binding would have had to pass through the parts' meeting, and each part's command retires by itself.

**Cost.** Each file of weights is opened twice more. A retirement reads the new step's list of files, and the older steps' lists only if the new one has holes or no weights.
A writer on another machine of a network filesystem is still unseen, unless the file changes during the publish.

**Tests.** `TestWeightsAndIndexesThatHaveAWriterAreNotPublished`, `TestWritersAreFoundAmongTheProcessesIfNoLeaseCanTell`, `TestPartsThatAreSingleFilesAreCheckedAsAFolder`, `TestTheRanksOfADistributedSaveMakeOneSeries`.
`TestAStepThatLacksItsWeightsRetiresNoWholeOne` replaces the expected failure `TestAPreallocatedFileThatWasNeverFilledIsNotPublished`, which asked for a refusal.
