# A job that outlived its launcher could not load what that one held

Found by: an independent test of [an earlier fix](a-job-within-a-job.md).

2027-01-09

**How it showed.** A `kettle run` within another went on after the outer one had ended. `snapshot_download` of the outer job's repository then failed with `FileNotFoundError`.

**The cause.** The inner cache linked to each folder of the outer cache, and to its locks. A client can make nothing under a link that dangles.

**The fix.** The inner cache has folders and refs of its own, and links only to files, as it did for a repository that both jobs hold. A client takes a dangling file for one that is not cached, and downloads it.
That was checked with huggingface_hub 1.32. Offline it still fails, when it opens a file, since nothing holds that any longer.

**Other places checked.** The user's own repositories were reached through the outer cache too, and vanished with it. They are now linked directly.

**The tests.** `TestAJobThatOutlivesTheOneAroundItCanCacheWhatThatHeld` and `TestAJobThatOutlivesTheOneAroundItKeepsTheRepositoriesOfItsUser`.

**Cost.** One link for each such file. The two jobs no longer share what either downloads later into those repositories.
