# Credentials that were only late

Found by: a tester of the clients, on real daemons.

**How it showed.** When a container's service of credentials answered 503, a pull from S3 exited 4, "no access".

**The cause.** Every failure to get credentials counted as a denial.

**The fix.** A 5xx, a 429, a timeout or a failed connection is a temporary failure, and gives exit 5, also when expired credentials are being renewed. It costs nothing.

**The test.** Two cases of `TestTheCredentialChain`.
