# A file that was added with its URL did not serve that URL in an outage

Found by: a review of the known bugs.

2027-01-09

**How it showed.** After `add FILE --url URL`, a pull of the URL waited for as long as its server was down.

**Cause.** The addition asked the server directly, stored the file under the URL's key, and dropped the listing.

**Fix.** Once the addition is kept, the node remembers that listing, as it does after a pull.

**Other places checked.** A private addition and a signed URL are not remembered, since that would let others in.

**What is left.** An independent test of the fix found that it does not cover a URL with a secret query or no ETag. That is a known issue, and no fix has been tried.

**Cost.** `ls` shows the URL too, and after `rm` of the addition its bytes stay as that URL's cache.

**Test.** `TestAFileThatWasAddedWithItsURLIsServedInAnOutage`.
