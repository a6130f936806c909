# Files that were added with a private one were open

Found by: an independent test of access.

**How it showed.** A user added a folder with a private base and a fine-tune. The addition was closed to others, but a user with no token got
the fine-tune on any machine, through a repository that listed its digest and served nothing.

**The cause.** An import stored its files as public, and `add` then marked only those that it recognised as private.

**The fix.** [Imports are closed until they are opened](../closed-until-opened.md). An addition that turns out to be restricted makes all its files
private, but for those that a public release on that machine has too. Each start does the same for the restricted and private additions that the machine
has, its own or pulled, which closes what 0.2.0 left open.

**Other places checked.** `add --private`, `add --url`, `publish`, and the download of a URL with no ETag, which are all the imports. A file's other keys follow it.

**A first fix went too far**, as an independent test of it found. It marked the fine-tune as `--private` does, so that its user could never add it for all, even after `rm`. It now has an owner of its own, which a plain `add` may lift
(`TestAFileThatWasAddedWithAPrivateOneCanBeAddedForAll`).

**The tests.** `TestFilesThatAreAddedWithAPrivateOneAreClosed` and `TestAStartClosesWhatEarlierAdditionsLeftOpen`.
