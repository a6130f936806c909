# A backlog of listings

Found by: the independent review of 068da50.

**How it showed.** A client downloaded 3,000 small files through the endpoint. The daemon grew to 1.9 GB, and `ls`, eviction
and SIGTERM waited for minutes.

**Cause.** Every request copied the commit's listing, indexed it, and queued two saves of it. The queue had no bound, and a
save costs as much as the listing is long.

**Fix.** Requests share one listing and note only their own files. The saves of one listing that wait together are merged
into one. At most eight saves wait, and further callers wait for a place. Files that were asked for one by one are no longer
recorded as releases of one file, which pushed real ones out of the record.

**Tests.** `TestFilesThatAreLentOneByOneShareASaveOfTheirListing`.
