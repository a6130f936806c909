# A read error and a restart deleted a pinned pack

Found by: an independent test of b7b3db12.

**How it showed.** A pack could not be read as the daemon started, a pull waited for its files, and the next start removed the pack: 155 of 600 pinned files were gone.

**The cause.** The pull made an empty `.part` for each file. At the next start a `.part` outranked a row, and a pack in which no file had its place was garbage.

**The fix.** [A row is a copy](../a-row-is-a-copy.md): a start takes a right row over an unfinished file, and only a repacking that has read another copy drops a row. A start reads the packs that have such files.

**Test.** `TestAFaultThatPassesCostsNoKeptFile`.
