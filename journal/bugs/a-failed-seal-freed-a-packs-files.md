# A failed seal freed the files of a pack

Found by: an independent test, in a recorded run with failing disks and splits.

2027-01-10

**How it showed.** Small files came twice from the origin, although their fetcher had them on its disk. That passed the bound 33 times in one run, and once when the run was repeated.
In the repeat, the fetcher's reads failed for four seconds, just as three packs had arrived.

**Cause.** A node whose disk fails a whole file reports that file as unproven for eight seconds, and the site waits. A pack was reported so too, but the coordinator took "unproven" for the end of the pack's seal, and freed its files.
And a pack that had been closed meanwhile was never sealed once the disk worked, since pulls ask only for its files by then.

**Fix.** A pack that came whole keeps its claim while it is unproven. The retry of a closed pack seals it, as a start does.

**Test.** `TestAPackWhoseSealMeetsAFailingDiskCostsNoCopy`, for failing reads and renames. All 300 files came twice before.

**Cost.** Those files wait up to eight seconds for a disk that goes on failing, as any other file does.

**Still open.** A new coordinator does not know that an unproven pack came whole. The repeat also had four files that came twice because the overloaded test hub sent no byte for over five seconds, which is
[the known issue](../../docs/known-issues/site.md#extra-bytes-from-the-origin) of late answers. The run with power cuts, which had fetched 25 files twice, broke no promise when it was repeated, so it is not traced.
With the fix, both runs were repeated once and broke no promise. A seed does not fix their timing, so that proves little.
