# `doctor` took root's rights for the daemon's

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** `sudo kettle doctor` exited 0 although the daemon's user could not read the key, or write to the store. The next start failed, and advised making a new key.

**The cause.** Both were tried by the caller.

**The fix.** Root's `doctor` also runs `test` as the owner of the daemon's socket, or of the store, so that the kernel judges groups and ACLs. The start now names the permission.

**What that broke.** An independent test of the fix found that a daemon whose launcher adds a group was said to fail. That case is now a warning.
With the daemon down and the whole store root's, nothing shows that it is meant to run as another user.

**Cost.** A few short processes.

**The test.** `TestRootsRightsDoNotPassForTheDaemons`.
