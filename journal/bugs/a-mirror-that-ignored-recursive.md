# A mirror that ignored "recursive"

Found by: an independent test of the origins.

**How it showed.** A mirror listed only the top folder, and had no `siblings` to compare with. The pull said "Verified" without the subfolders.

**Cause.** Folders in a tree were skipped.

**Fix.** Git has no empty folders, so one in which nothing is listed is asked for by its path. If that fails, so does the lookup, [unless the commit shows that nothing is missing](an-empty-folder-hid-a-repository.md).

**Other places checked.** An S3 list has no folders, since it is asked for with no delimiter.

**Test.** `TestAMirrorThatIgnoresRecursiveGivesEveryFolder`.
