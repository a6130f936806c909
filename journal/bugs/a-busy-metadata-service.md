# A busy metadata service

Found by: a tester of the clients, on real daemons.

**How it showed.** While the instance's metadata service answered 429, a pull from S3 exited 4, for want of credentials.

**The cause.** Any error of that last resort meant that the machine has no role.

**The fix.** A 429, 500 or 503 shows that the service is there, and is a temporary failure.

**The test.** `TestAnInstanceWhoseServiceIsBusyHasNotLostItsRole`.
