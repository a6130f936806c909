# Room that another took

Found by: a tester of the clients, on real daemons.

**How it showed.** On a store at its quota, a few in a hundred pulls of URLs without an ETag exited 6, though nearly all of it could be evicted.

**The cause.** Room was made once. Another pull took it before the download looked again, and that was final.

**The fix.** It goes on for as long as evictions succeed.

**The test.** `TestDownloadsWithoutETagsShareAFullStore`.
