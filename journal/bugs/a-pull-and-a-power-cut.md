# A pull and a power cut

Found by: the independent review of 068da50.

**How it showed.** A pull exited 0 although every sync of the folder above its own had failed. And after a power cut, a file that had
been edited in place passed on its stamp.

**Cause.** The first attempt to make the folder was for its record, and its error was dropped. The second found the folder there, and
ignored the sync's error. As for the stamp, `fdatasync` saves a write without its times, so the file came back looking untouched.

**Fix.** Both errors fail the pull. At its end, a pull also syncs every folder that leads to its files, which covers those that a
killed pull made. A stamp names the boot in which it was made, and after another the file is hashed and stamped again.

**Cost.** The first pull into a folder after a restart reads its files. Stamps are six bytes longer, and older ones count as from another boot.

**Tests.** `TestAPullFailsUnlessItsFoldersNameIsDurable`, `TestAStampFromBeforeARestartIsNoProof`.
