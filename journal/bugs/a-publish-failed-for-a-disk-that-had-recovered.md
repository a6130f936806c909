# A publish failed for a disk that had recovered

Found by: the recorded check (`bad-voters`, seed 11).

2027-01-09

**How it showed.** Half a second after a disk's reads had stopped failing, `publish` exited 7 with their error.

**The cause.** A keeper reads its disk every 5 s, and the publisher took the last result as final.

**The fix.** It waits for the next read. On a disk that still fails, exit 7 comes 7 s later.

**Elsewhere.** Another keeper's refusal was never final: the publisher asks it again.

**The test.** `TestAPublishDoesNotFailForADiskThatHasRecovered`.
