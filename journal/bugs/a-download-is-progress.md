# A download is progress

Found by: the independent review of 068da50.

**How it showed.** A server without ETags failed one request, and then sent the new version. After three seconds the pull
exited 0 with the old one, from memory.

**Cause.** The lookup of such a URL is its download, which reported no progress. The coordinator went on counting the origin
as failing.

**Fix.** The download reports progress as a listing does.

**Tests.** `TestADownloadReportsItsProgress`.
