# A published file under another name

Found by: a tester of publishing, on real daemons

**How it showed.** A single file was published, and the same bytes were added elsewhere under another name. When both keepers were lost, that machine did not become a keeper.
Pulls waited for the keepers, even by the identifier that `add` had printed.

**Cause.** A tag fixes its file's name, and only the keepers knew it. The binding had just a hash of it.

**Fix.** The binding of a single file has its name. A node that has the content under any name makes the list from that, and checks it against the hash.

**Cost.** One more field in such a binding. Tags from before, and names of over 255 bytes, still need the same name.

**Test.** `TestAMachineThatAddedTheFileUnderAnotherNameBecomesAKeeper`.
