# A stamp on a wrong file

Found by: a tester of the clients, by reading; then reproduced on real daemons

**How it showed.** A URL without a checksum was delivered with a flipped bit. It was removed from the store and fetched again, but pulls into the old folder kept the wrong file.

**Cause.** A stamp was matched by the file's key, and a URL's key does not fix its content.

**Fix.** The node tells the command the root of each such file that it has, and a stamp counts only if it has the same.

**Cost.** None. While the node has no copy, the stamp still counts, and only `--force-download` replaces the file. Otherwise every pull after an eviction, or after an `rm`
that was meant to free space, would download it all again.

**Test.** `TestAWrongDeliveryIsReplacedOnceTheNodeHasTheRightFile`.
