# A pin that asked too much

Found by: a developer, while writing a test for another fix.

**How it showed.** After a pull of a published release with `--exclude`, `pin` exited 5 and named the files that had been left out on
purpose.

**Cause.** A file counted as asked for if the catalog had its root. A published listing, or one found by its identifier, comes with every
root.

**Fix.** A file counts if a pull has chosen it or it was delivered.

**Cost.** None.

**Tests.** `TestAPinOfAPublishedReleaseNeedsJustWhatWasPulled`.
