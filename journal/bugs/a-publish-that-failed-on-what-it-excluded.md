# A publish that failed on what it excluded

Found by: an independent test of the clients.

2027-01-09

`publish --exclude wandb/` exited 2 because of a link to a folder in `wandb/`. A pipe, a dangling link or a file that was being renamed did the same.

The scan judged every entry, and the filter came afterwards. The scan now takes the filter, looks only at what that chooses, and does not enter a folder in which nothing can be chosen. The
check for changes and the list of what was left out use the same scan. `add`, `hash` and `torrent` have no filter.

My first version skipped any link whose own path was not chosen. An independent test of the fix showed that `--include 'unet/*'` then exited 0 without the files, if `unet` was a link to a folder.
A link to a folder, or to nothing, is now refused unless it is excluded or nothing below it could be chosen. `TestAPublishRefusesALinkThatMayHideFilesWhichItIncludes` shows that.

The first test also saw that an empty folder was dropped without a word. A release cannot have one, so `publish` now names it. Neither costs anything.

`TestAPublishIgnoresWhatItExcludesAndNamesAnEmptyFolder` shows both.
