# Pruning a file of two repositories

Found by: a tester of the clients, on real daemons

**How it showed.** A base model and its adapter were pulled into one folder, and had the same `tokenizer.json`. The adapter's next commit dropped it, and
`pull --prune` of the adapter deleted it, though the base model still had it.

**Cause.** A pull struck each of its paths from all other records of the folder, as if it had replaced the file.

**Fix.** Another repository's record keeps a path if the file is still the one that it names. Where the two keys cannot be compared, the file is hashed.

**Cost.** That hash, for files of equal path and size that have come from two kinds of origin.

**Test.** `TestPruneLeavesAFileThatAnotherRepositoryHasDeliveredToo`.
