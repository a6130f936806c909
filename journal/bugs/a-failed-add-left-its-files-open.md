# A failed add left its files open

Found by: an independent test of access.

**How it showed.** A plain `add` of a folder with a private file exits 4, and advises `--private`. That then exited 0, but the folder's other files went to
anyone who listed their digests.

**The cause.** The failed `add` left them stored, whole and public, and `--private` passed over whatever was public already.

**The fix.** [Imports are closed until they are opened](../closed-until-opened.md), so a failed one opens nothing. `--private` also closes a stored file
that no public release has, whatever left it there. Each start closes what 0.2.0 left open in this way.

**Other places checked.** [`publish`](a-refused-publish-left-its-files-open.md) had the same mistake.
When a repository turns private and the marks cannot be written, they hold in memory and are written with the next change,
ahead of the refusal itself. So a restart loses both or neither, and the next refusal closes the files again.

**The tests.** `TestAnAdditionThatFailsOpensNothing`, `TestAnAdditionThatSucceedsOpensWhatAFailedOneLeft` and `TestAStartClosesWhatEarlierAdditionsLeftOpen`.
