# A volume without its record

Found by: the independent review of 068da50.

**How it showed.** One bit of a hold's record flipped while the daemon was down. A week later, or at the next `unhold`, a running
pod's volume was emptied. An intact record from the build before checksums had the same effect.

**Cause.** The record was the only list of a hold's volumes. A damaged one became a hold for a week with no volumes. A read that
merely failed was taken for damage, and a missing record for an unfinished hold.

**Fix.** The file has the record twice, so a flipped bit loses nothing, also of a long `--hold`. A record without a checksum is read.
After a failed read the hold stays, and the read is tried again. If the record is really gone, the name of the hold's folder still
says that it was made for volumes. It then lasts until the driver, at its next sweep, has sent the mount points that the kernel lists
for it. The daemon cannot look for itself, since in a container it does not see the pods' mounts.

**Cost.** Records are twice as large, and the IDs of new holds for volumes start with `v`. Older ones are read as they are.

**Tests.** `TestAMountedVolumeOutlastsItsHoldsRecord`, `TestNoFlippedBitLosesAnythingOfARecord`,
`TestARecordOfAnEarlierBuildKeepsItsVolumes`, `TestAVolumeWithoutItsRecordLastsUntilTheDriverHasSpoken` and
`TestARecordThatCannotBeReadIsReadAgain`.

A hold of `kettle path` still ended if its record was deleted. [A second fix](a-path-without-its-record.md) cures that.
