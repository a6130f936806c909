# A command to the fleet that acted after Ctrl-C

Found by: the fix for [a command from the past](a-command-from-the-past.md), which left it.

2027-01-09

`rm` or `unpin` for other machines could take effect up to ten seconds after it had been interrupted, and so undo the operator's next command.

The daemon waits for a command's stamps to run out before it reports a failure. But on Ctrl-C the command hung up and ended at once, as it did when its daemon died. The daemon now tells the command
whenever some machine may yet act, before it sends that machine's stamp back. A command that is cut short then says so, and waits ten seconds. One that was only waiting for silent machines ends at once,
and so does any on a second Ctrl-C.

`TestAnInterruptedCommandKnowsWhetherAMachineMayStillAct` shows it.
