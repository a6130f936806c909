# gc, and a file that cannot be read

Found by: a tester of operations, on real daemons

**How it showed.** A plain `kettle gc` deleted the only copy of an addition, with all its bytes good. The disk had failed to read it for a moment, or had
failed to read its ledger at the start, or a bit of that had flipped.

**Cause.** gc took every file that was not sealed for an abandoned download. `verify` passed over those too, and a file without a header counted as the oldest of all.

**Fix.** A file is an abandoned download only if it has never had the sealed name, and its ledger lacks the claim of some piece. Any other is treated like a sealed one by
gc and `verify`, and is tried again as the node starts, which mends its header. A file whose last use is not known counts as just used.

**Cost.** A damaged file stays until it is repaired, evicted, old or removed with `rm`.

**Tests.** `TestGCKeepsAFileWhoseLedgerHasDecayed` and `TestAFileThatCannotBeReadIsNoAbandonedDownload`.
