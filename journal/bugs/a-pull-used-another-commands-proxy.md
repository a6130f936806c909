# A pull used another command's proxy

Found by: an independent test of clients.

**How it showed.** On a machine with no daemon, a pull that named a proxy went to the hub directly while another pull ran. One with no proxy waited behind the other's dead one, and blamed it.

**Cause.** Commands share one node if they agree on the hub and the namespaces. That node has the environment of the command that started it.

**Fix.** They must now also agree on a digest of the proxies and certificate authorities. Otherwise they take turns, as for two hubs. Loopback in `no_proxy` does not count, since `kettle run` adds it for its job.

**Elsewhere.** Tokens, S3's settings and a registry's login are read by each command. `--quota` and `--origin-rate` are still those of whichever came first, since a store and a link are shared.

**Cost, and what is left.** Such commands no longer run at once, so the second still waits for a first that is stuck. A proxy for each request would cure that, and was not tried: two callers' pieces of one file come in one download.

**Tests.** `TestAPullWithoutADaemonNeverUsesAnotherPullsProxy` failed before. `TestAPullWithoutADaemonWaitsForNoneWithAnotherProxy` is expected to fail.
