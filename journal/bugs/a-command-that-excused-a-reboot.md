# `rm --all` exited 0 while a machine was rebooting

Found by: a review of the promises.

2027-01-09

**How it showed.** The help says that exit 0 means every selected machine has done it. A machine that had been off for ten seconds was [only named](a-command-that-passed-over-a-machine.md), and came back with the release.

**Cause.** Nothing told a reboot from a scale-down.

**Fix.** Machines say whether they are lasting. One that is, and has left without a `drain` or a `give-up`, fails `pin`, `unpin` and `rm` with exit 5.

**Other places checked.** `ls`, `gc` and `unhold` claim nothing that a return makes untrue, and still only name it.

**Cost.** Retiring a lasting machine now needs `drain` or `give-up` before those three succeed. It stops counting once the site no longer lists it, after a day or a restart of the whole site, unless it kept files that nobody else has.

**Tests.** `TestACommandForAllMachinesFailsForALastingOneThatHasLeft`. The machine in `TestACommandForAllMachinesNamesOneThatHasLeft` is now a spot one, and that test also demands exit 0.
