# A complete cache that was read-only

Found by: an independent test of the clients.

**How it showed.** A pull into a hub cache that had everything, and could not be written, exited 7.

**Cause.** A pull began by proving that it could write. It also replaced a right file whose owner or mode was not that of a fresh copy, and wrote a tree if there was none.

**Fix.** That proof is needed only if a file is missing. Where the user may not write, a file stays if its bytes are right. `--copy` still fails there, and so does a wrong file or ref.

**Other places checked.** A plain folder is treated alike.

**Test.** `TestAPullWithNothingToWriteNeedsNoRightToWrite`.
