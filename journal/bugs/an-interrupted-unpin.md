# An interrupted `unpin`

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** While the daemon was paused, `kettle unpin` was ended with Ctrl-C, and `kettle pin` was run. After the pause `pin` exited
0, but the release was not pinned, and `gc` removed its only copy.

**Cause.** The dead command's request was still in its socket. The daemon noticed the hang-up only after it had read the request, and by
then might be acting on it.

**Fix.** The daemon asks the kernel whether the caller has hung up: for `pin`, `unpin`, `rm`, `gc` and `unhold` once nothing else can come
between, and for `publish`, `unpublish`, `drain`, `give-up` and the end of a volume before it begins.

**Cost.** One system call for each such command.

**Tests.** `TestAnUnpinThatWasInterruptedWhileTheDaemonWasPausedIsNotCarriedOut`.
