# A read-only keeper

Found by: the independent review of 068da50.

**How it showed.** A keeper's filesystem turned read-only, as ext4 does after an error. It served nothing, and still counted as whole.

**Cause.** Opening a file removed a stale `.part`, opened the ledger for writing and synced.

**Fix.** If that fails, the file is opened again with no write and no sync. It is served to peers, and delivered if it is whole. It
becomes writable again when a pull needs that. There is no cost.

**Tests.** `TestAReadOnlyDiskServesWhatItHas`, `TestAReadOnlyDiskStillServesPeersAndUsers`.
