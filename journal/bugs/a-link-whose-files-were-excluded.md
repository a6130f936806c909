# A publish refused a link whose files it excluded

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** `publish --exclude 'unet/*'` exited 2 if `unet` was a link to a folder.

**Cause.** The pattern does not match the link's own path, so [the scan](a-publish-that-failed-on-what-it-excluded.md) took it for a chosen file.

**Fix.** A link to a folder is skipped if everything below it is excluded. A link to nothing is still refused, since it may stand for a file. No other command scans with a filter, and the fix costs nothing.

**Test.** `TestAPublishIgnoresALinkToAFolderWhoseFilesItExcludes`.
