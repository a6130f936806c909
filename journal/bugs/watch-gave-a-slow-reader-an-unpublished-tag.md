# `watch` gave a slow reader an unpublished tag

Found by: an independent test of watchers and orders

**How it showed.** With `--skip`, a slow reader got a tag that had been unpublished 8 s before, though three later ones were there.

**Cause.** The tag was chosen, and then waited for the reader with no second look.

**Fix.** One loop waits for news, the download and the reader together, and chooses again after each. A line that is in the pipe cannot be taken back.

**Test.** `TestWhichTagsAreWatched`, the two cases of a slow reader.
