# Retiring many tags stopped publishing

Found by: an independent test of the core.

2027-01-09

**How it showed.** After 500 tags of 60 files, one `publish --keep 2` had the keepers remove less than a release a second. Meanwhile publishes of other names timed out.

**The cause.** Each removal looked at the whole store. And the loop that made them also confirms new copies, from a list that it had taken before.

**The fix.** A keeper removes up to 256 releases, or about 2,048 files, with one look at the store, and attends to every other copy between two such batches. The store refuses a whole batch if one release is pinned,
so a refused one is halved.

**The test.** `TestAKeeperTakesANewCopyWhileItRemovesMany`.
