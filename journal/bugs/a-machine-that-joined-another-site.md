# A machine that had joined another site failed `pin --all`

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** The command exited 5, and said to wait for a machine that had just carried it out in its new site.

**Cause.** Its old site [misses it](a-command-that-excused-a-reboot.md), and nothing looked at the other sites' lists.

**Fix.** A machine is not missed while some site has a member with its address and its name. That covers `unpin` and `rm`, and costs nothing.

**Test.** `TestAMachineThatHasJoinedAnotherSiteIsNotMissed`.
