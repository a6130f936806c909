# An expired URL waits in the second read

Found by: an independent test. It is still open, and b7b3db12, which reads the object once, does not have it.

2027-01-10

A presigned URL expired during the second read of an object in uneven parts. The pull said that the site was looking for a wrong piece, and exited 5 at its timeout. In the first read, the same expiry exits 4 and asks for a new URL.

**Cause.** By reading only: `audited` in `lease/audit.go` hands the 403 to `blame`, so the refusal reaches neither the auditor's pull nor `auditStatus`.

**No fix has been tried.** The audit could end the pull whose signature was refused, as an ordinary lease does.

**Test.** `TestAURLThatExpiresInTheSecondReadSaysSo`, which is expected to fail.
