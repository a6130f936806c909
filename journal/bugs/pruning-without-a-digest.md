# Pruning without a digest

Found by: a tester of the clients, on real daemons

**How it showed.** An S3 prefix went from two shards to one file. `pull --prune` exited 0, left the old shards beside the new weights, and said that they
had been modified. Nobody had touched them.

**Cause.** A leftover is deleted only if it hashes to its key, and the key of an object without a SHA-256 is no hash of its content.

**Fix.** After each large file, and when it ends, a pull adds the identifiers of such files to the folder's record, and `--prune` compares with those. If there is
none, as for the small files of a killed pull, or after a pull by an earlier build, the file is left, and the note says that its content was not recorded.

**Cost.** More writes of the record, which grows by about 40 bytes for each such file.

**Test.** `TestPruneRemovesLeftoversThatHaveNoDigest`.
