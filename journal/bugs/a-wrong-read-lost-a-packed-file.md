# A wrong read that passed lost a packed file

Found by: an independent test of b7b3db12.

**How it showed.** After one `verify` during which a bit read wrong, a pinned file stayed bad through restarts, although the disk read right again.

**The cause.** A kept file is thawed in place, by a rename. For a packed file that copied the wrong bytes out, and gave up the row.

**The fix.** [A row is a copy](../a-row-is-a-copy.md): the row stays as a spare, and each retry reads it. Every copy out of a pack is checked. The repair of a packed file needs room for that file.

**Test.** `TestAFaultThatPassesCostsNoKeptFile`.
