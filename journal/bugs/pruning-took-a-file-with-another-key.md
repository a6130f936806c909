# Pruning took a file that only had another key

Found by: an independent reading of the clients' code.

**How it showed.** A pull with a filter and `--prune` removed a file that it had not chosen, though the new revision had the same bytes. Its key had changed, as between a hub's listing and an addition's.

**Cause.** Another key was taken for other content.

**Fix.** Such a file is first held to what the new listing says: its root, digest or checksum. With only a new ETag to go by, it still counts as changed.

**Other places checked.** The cache [compares content too](pruning-the-cache-took-current-weights.md). Another address of a store [is another source](prune-mixed-two-stores.md), whose files stay.

**Test.** `TestAFileThatOnlyHasAnotherKeyIsNoLeftover`.
