# A fast clock made a URL's old file the newest

Found by: an independent test of the core.

**How it showed.** A machine that was two minutes fast pulled a URL. The others then pulled its new file, and in an outage were given the old one.

**The cause.** The listing of a URL was dated by the machine that made it.

**The fix.** It is dated by the server's `Date`, as a commit's is.

**Other places checked.** An S3 prefix had the same mistake, and has the same fix. A server that sends no date gives nothing to go by.

**The test.** `TestAURLsListingIsDatedByItsServer`.
