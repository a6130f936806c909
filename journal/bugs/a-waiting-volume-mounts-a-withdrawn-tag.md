# A waiting volume mounts a withdrawn tag

Found by: an independent test of the fix.

2027-01-09

This is open. A tag was downloaded for a pod, unpublished, and followed by another before the kubelet called again. The pod got the first.

The driver takes a later tag as a sign that `--keep` retired its own. The table has the same record for a retirement and an `unpublish`, so a cure needs a new field in it. That has not been tried.
Refusing both would mean that [a volume of a busy name never mounts](a-volume-of-a-busy-name-never-mounted.md).

`TestAVolumeDoesNotMountATagThatIsWithdrawnBetweenTwoCalls` is expected to fail.

**The fix, made afterwards.** `publish --keep` adds a `retired` record for each publish that it ends, and a waiting volume mounts an ended tag only if it has one. The record needs no agreement, since a machine that lacks it
takes the safe way and downloads the latest. It costs the table one short record for each retired tag. The test is now an ordinary one.
