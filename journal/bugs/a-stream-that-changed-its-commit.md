# A stream that changed its commit

Found by: an independent test.

With no daemon and a small home, a stream gave the weights of a later commit under the first one's `version`. After "no room" the command starts over in another data folder with a new `Pull`, and only the old one knew the commit.
The `Stream` now keeps what it told the program, and every later lookup uses that commit and compares the files. `TestAStreamThatStartsOverKeepsItsCommit` shows it.

Two more faults were in the same relay:

- After a restart of the daemon, a second pass failed with "it is open already". The command held back the close of a file that was not ready, and passed on the next open. An open now cancels that close (`TestAFileIsOpenedAgainBeforeItIsReady`).
- Leaving a loop over 8,000 files never returned. The command was blocked in a write that nobody read, and so did not end on its signal. No write now outlasts the signal (`TestTheCommandEndsAlthoughItsProgramReadsNoMore`).
