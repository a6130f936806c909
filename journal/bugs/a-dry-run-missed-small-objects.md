# A dry run missed small objects

Found by: an independent test of the clients.

**How it showed.** `--dry-run` said that it would pull small S3 objects that were there already.

**Cause.** A small file has no stamp, and was compared with a digest that its key lacks.

**Fix.** It is compared with the identifier in the folder's record.

**Other places checked.** A file that was pulled singly has no record, and still shows as one to pull. The pull does ask the node for it.

**Test.** `TestADryRunFindsASmallObjectThatHasNoDigest`.
