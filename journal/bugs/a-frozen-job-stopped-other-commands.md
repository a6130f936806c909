# A job that its cgroup froze stopped every other command

Found by: a review of the known bugs.

2027-01-09

**How it showed.** By reading. With no daemon, commands [replace a suspended node](a-suspended-job-stopped-other-commands.md), but waited for a frozen one without a word.

**Cause.** A frozen process does not show as stopped in `/proc`.

**Fix.** They also read its cgroup's `cgroup.events`. Version 2 lets a frozen process be killed, so the rest is as for a stopped one. It costs two small reads a second.

**What stays open.** A node that version 1 has frozen cannot be killed. It keeps the store's lock, and going round that would give the store two writers.

**Other places checked.** Another user's node holds nobody up. Its socket is closed to all but root, who may kill it, and anybody else is refused at once.

**Test.** `TestAProcessInAFrozenCgroupIsSuspended`. It uses files in the kernel's format. No real cgroup was frozen.
