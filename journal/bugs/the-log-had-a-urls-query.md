# The log had a URL's query

Found by: an independent test of access.

**How it showed.** A refused `rm`, `pin` or `drain` wrote a whole URL into the daemon's log, with its secret.

**The cause.** Each caller had to cut the query, and these logged an error that quoted it.

**The fix.** The log's handler removes queries, passwords in URLs and the hub's tokens from the message and from every value, in both formats.

A first pattern missed a password with a slash, or with no scheme before it, as an independent test of the fix found.

**Other places checked.** The volume driver's log has the same handler, and an embedded node has none. Logs that were written earlier still have their secrets: search them for `?`, and replace those keys.

**The test.** `TestNoCallerCanPutASecretInTheLog`.
