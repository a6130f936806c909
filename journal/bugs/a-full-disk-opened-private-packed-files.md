# A full disk and a restart opened private files

Found by: an independent test of b7b3db12.

**How it showed.** A user listed the digests of another's private files in a repository of his own, and pulled that. The disk filled, the packs came into room that was set aside, and after a restart he got 275 of 300.

**The cause.** The log had his repository as the files' owner, and could not take the true one. Nor could the marks be made. Both errors were ignored, on the grounds that a file with no mark is private to all. That holds only if the log names no owner either.

**The fix.** If the log fails to take a further owner, the file needs a durable mark, and without one no byte is stored. Giving every unmarked file an unknown owner would also have closed it, but would have cost downloads after each power cut.

A removed file also keeps its marks and owners while any pack has its row, since a crash brings it back, and could do so under the pack's public mark. A file that turns private leaves the shared mark of every pack that has it.

**Tests.** `TestNoByteMayBeStoredUntilItsOwnerIs`, `TestAFileThatTurnsPrivateReliesOnTheMarkOfNoPack` and `TestARemovedFileKeepsItsMarksWhileAPackHasIt`.
