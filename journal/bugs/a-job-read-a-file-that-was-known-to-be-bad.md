# A job read a held file that was known to be bad

Found by: an independent test of b7b3db12. It was a stated limit.

**How it showed.** `verify` found a flipped bit in the folder of a running job, and the job went on to read it.

**The cause.** The check only warned, and a repair of the store's file makes a new inode, which the folder does not have.

**The fix.** A held file that reads wrong is withdrawn at once: its path becomes a symbolic link that leads nowhere, and its bytes go aside, in case they read right again. It is replaced by a checked copy as soon as the store has one. Whenever the store finds one of its own files bad, the held copies of that file are checked too. The replacement is a copy, so it takes room until the hold ends. A job that has the file open already keeps the old inode.

**A first attempt** left alone any hold that somebody was filling. A tester showed that a second `run`, which finds the damage and waits for the piece, then kept the bad file readable. Only a folder that has never been complete is left alone now.

**Other ways.** Root reads a file of mode 000. A missing file can be passed over by a program that lists the folder. A link to itself gives an error that few programs expect, and explains nothing.

**Tests.** `TestABadCopyIsWithdrawnAtOnceAndThenReplaced`, `TestALinkIsWithdrawnOnceTheStoreFindsItsFileBad` and `TestAWithdrawnFileThatReadsRightAgainIsPutBack`.
