# A stale note outlived a retry

Found by: an independent test of the fix.

**How it showed.** A pull that could not remove [the hub client's note](an-old-time-fooled-the-hubs-client.md) exited 7, and its retry 0. The client then gave the wrong weights.

**Cause.** The file was replaced before the error was reported, so the retry had nothing to do.

**Fix.** The error comes first, and the file stays. A note that already describes the new content is left alone.

**Other places checked.** In a read-only folder no file can be replaced, so the note does not matter.

**Test.** `TestAFileStaysIfTheHubClientsNoteOfItCannotGo`.
