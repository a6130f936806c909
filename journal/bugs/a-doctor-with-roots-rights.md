# `doctor` took root's rights for the daemon's

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** `sudo kettle doctor` exited 0 although the daemon's user could not read the key, or write to the store. The next start failed, and advised making a new key.

**The cause.** Both were tried by the caller.

**The fix.** Root's `doctor` also runs `test` as the owner of the daemon's socket, or of the store, so that the kernel judges groups and ACLs. The start now names the permission.

**Cost.** Up to six short processes.

**The test.** `TestRootsRightsDoNotPassForTheDaemons`.
