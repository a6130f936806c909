# A record that another user could not see

Found by: a test of the fixes to delivery.

**How it showed.** On ext4, `--prune` left the old files of a release of about 70 files or more if another user, or another container, had pulled them.

**Cause.** A record that did not fit in the folder's attributes went to its user's home.

**Fix.** It goes to a hidden file in the folder's `.cache/huggingface`. Identifiers and S3 listings skip that. So does `hf upload`, which refuses anything else in `.cache`, and that ruled out `.cache/kettle`.
Records in a home are still read. Stamps never go there, since other users may be able to write it.

**Options dropped.** A smaller record only moves the limit, since a digest does not compress. An attribute on each file would reach the store through a hard link. A record of the commit alone fails
for S3 and for a retired tag.

**Cost.** Such a folder has one file more than its release, as after `hf download --local-dir`. A script that walks it must skip `.cache`.

**Test.** `TestAnotherHomePrunesAFolderOfManyFiles`, which was expected to fail.
