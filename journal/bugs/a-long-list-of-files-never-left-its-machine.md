# A long list of files never left its machine

Found by: an independent test of the operator's tools.

**How it showed.** `add` of 33,000 paths of 1,024 bytes exited 0, but no other machine could pull it, and `publish` waited for ever. Both blamed a silent machine.

**The cause.** A list travels in one message of at most 32 MiB, and nothing checked that.

**The fix.** Such a folder is refused before any file is read, and the error says what to change. Nearly all that fitted before still does.

**Other places checked.** The parts of one release are checked together too. The lists of hubs and stores already stop at 16 MiB of paths.

**The tests.** `TestAFolderWhoseListNoPeerCouldGetIsRefused` and `TestTheLongestListThatIsAcceptedCanBeSent`.

**Considered.** A limit of 128 MiB would carry any list. But the last release bans a peer for a frame over 32 MiB, and a node's bounds on memory are multiples of that.

**What is left.** The manual allows 100,000 paths of 1,024 bytes, so the refusal is a known issue, and no longer listed as a limit (`TestAListOfTheMostFilesWithTheLongestPathsCanBeSent`).
Such a list takes 110 MiB. A receiver also bans the sender of lists that take over 64 MiB in memory, so compression would not do. The cure is to send a list in pages, to peers that say that they know them. It was not built.
