# Another pull's hub

Found by: the independent review of 068da50.

**How it showed.** With no daemon, a pull that began while another was running used that pull's hub. It delivered a mirror's files, and
sent its token there.

**Cause.** The first command runs a node, and later ones call it. Nothing compared their settings.

**Fix.** Each call carries the caller's hub and namespaces. An embedded node with others turns away every call that depends on them. The
caller then waits, says why, and runs its own node when the data folder is free. The check is in the call itself, since the node may
change between two calls.

**Cost.** Pulls from different hubs into one data folder take turns. Give one its own `--data` to avoid that.

**Test.** `TestAPullWithoutADaemonNeverUsesAnotherPullsHub`.
