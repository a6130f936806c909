# A pull that left its own files behind

Found by: the recorded check of the promises.

**How it showed.** A pull into a new folder had placed some files of the latest tag when that was unpublished. It started over with the tag
before, and said "Verified" of a folder that also had an `adapter_config.json` of the first. A squash on the hub did the same.

**Cause.** The second attempt took the first one's files for those of an earlier pull, which only `--prune` removes.

**Fix.** A pull remembers which paths it has written. When it starts over, it prunes those that the new revision lacks, unless they have
been changed, or another repository has delivered them too.

**Cost.** A second pull of the withdrawn commit into the same folder, at the same time, loses those files too, as it does the ones that are replaced.

**Tests.** `TestAPullThatStartsOverTakesBackItsOwnFiles`.
