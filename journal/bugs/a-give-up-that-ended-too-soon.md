# A give-up that ended too soon

Found by: a tester of operations, on real daemons.

**How it showed.** `give-up`, run within half a second of the coordinator's pause, exited 0 and said that every machine answered. It had
also dissolved the electorate of names, so nobody could publish for a minute.

**Cause.** The command believed two looks at the last heartbeat, a quarter of a second apart. It takes over a second to miss a machine.

**Fix.** The coordinator says when it is done: it has a majority, and has heard every remaining member since the operator began to ask. Only
then does the command go on to names.

**Cost.** The command takes one interval of reports longer.

**Tests.** `TestGiveUpJustAfterAPauseGivesThatMachineUp`, on real daemons.
