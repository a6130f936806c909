# A restart of the site forgot a machine that was off

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** `unpin --all` exited 0, and did not name it. It came back with its pin.

**The cause.** The directory is in memory. After a restart it was refilled only with the machines that keep something of their own.

**The fix.** The saved list of machines that are away now says which are lasting, and the directory takes them all from there. That replaces a field of the members' status.

The first attempt did not write the mark to the roster's file. Its test passed all the same, and only the script that had found the bug showed that. The roster's own test now has the mark.

**Elsewhere.** `nodes` lists them too. The saved list is bounded, and a roster of 0.2.0 has no such marks, so machines that left before the upgrade are at most named.

**The test.** `TestAMachineThatIsOffIsMissedAfterItsSiteHasRestarted`.

**Then.** The saved list had no labels, so after a restart, or a day, such a machine failed the command for every `--label`. The list now has those that it left with
(`TestALabelSelectsNoAbsentMachineWithoutItAfterARestart`). That costs a field in two messages and in the roster's file, all of which 0.2.0 ignores, and at most 64 KiB for a site.

A machine that was still a member when its whole site stopped stays unknown. Two cures were worked out, and not built. A saved directory can be older than a change of labels, and `rm` would then exit 0 without
a machine that it should have covered. The register of disks is agreed, but has only 64 machines, and only in a fleet with a namespace.
