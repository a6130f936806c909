# Pruning mixed two stores

Found by: an independent test of the clients.

**How it showed.** A pull with `--prune` from one S3 store deleted what had come from a bucket and prefix of the same name on another.

**Cause.** A folder's record named its source by the `s3://` address alone.

**Fix.** It also has the listing's realm, which stands for the store. A record of an earlier release has none, and counts for any store, as it did.

**Other places checked.** A registry's name has its host. A hub's mirrors are meant to be one source.

**Test.** `TestABucketOfAnotherStoreIsAnotherSource`.
