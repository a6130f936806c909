# A volume mounted a tag that was retired, and then withdrawn

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** A pod's tag was downloaded, retired by `--keep`, and then unpublished by name, with exit 0. The pod mounted it.

**Cause.** A tag counted as withdrawn only if it had [no `retired` record](a-waiting-volume-mounts-a-withdrawn-tag.md). Records only accumulate, and the second command added none.

**Fix.** `unpublish` commits a `withdrawn` record with its tombstones, in every site that answers. It outranks a retirement in whichever order the two arrive.

**Other places checked.** Only volumes ask whether a tag was retired. A pod that had mounted the tag keeps it, as documented.

**Cost.** One short record for each unpublish. A leader that still runs 0.2.0 does not write it.

**Test.** `TestAVolumeDoesNotMountATagThatIsRetiredAndThenWithdrawn`.
