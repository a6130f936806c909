# A suspended embedded node

Found by: a tester of the clients, on real daemons

**How it showed.** On a machine with no daemon, one pull was suspended with Ctrl-Z. Every other waited, and said only that the files had not been listed.

**Cause.** They called the node inside the suspended command, which has the store's lock.

**Fix.** A command that finds that process suspended names it. It still waits, since the store can have only one owner.

**Cost.** One more connection to the socket on such a machine.

**Test.** `TestAPullNamesTheSuspendedCommandThatHasTheNode`.

**What is left.** The wait itself. Moving the node into a process of its own might cure it, and has not been tried. `TestASuspendedPullHoldsUpNoOtherWithoutADaemon` is expected to fail.
