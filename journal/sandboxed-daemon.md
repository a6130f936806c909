# A hardened unit and hard links

2027-01-04

Files reach a pull as open descriptors, so the daemon can run with the whole
filesystem read-only but for its own folder. Other users cannot link a file that they
do not own, and get a link through the handoff folder instead. Root was thought to
need no such help.

The package, installed in a Debian 12 virtual machine, showed otherwise. An ordinary
user's pull gave a link count of 2. Root's gave 1, and said that it was copying: a
second 140 GB on a real machine. `ProtectSystem=` gives the daemon a mount namespace
of its own, a descriptor opened there belongs to another mount, and Linux links only
within one. No test outside systemd had shown it.

Dropping the namespace would have cost most of the unit's hardening. Instead every
caller but the daemon's own user gets a handoff, which it reaches by path in its own
namespace. In the same machine, root's pull was then linked too. A caller with the
daemon's own user in another namespace, such as a second pod, still gets a copy or a
reflink.
